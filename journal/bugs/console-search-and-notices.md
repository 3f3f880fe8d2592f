# The console's search and notices misled

**Fixed.**

**Found by** an independent test in a browser, which left no script.

**Cause.** Several small ones.

| What showed | Why | Now |
|---|---|---|
| A value with no attribute's name was ignored. | It was left out of the request. | The form asks for the name. |
| A name with no value found nothing. | It searched for an empty value, which no attribute has. | The form asks for the value. |
| Text with a trailing space found nothing. | It was sent as pasted. | Text is trimmed. An exact value is not, since it may have such a space, and the result says so. |
| Matches stayed after a purge. | Nothing told the search. | A purge from that page clears it. |
| A redrive of unknown outcome said "failed". | We found two ways. After a lost answer, a refusal of another destination replaced the warning. And an unanswered read before the redrive read as if the redrive had gone unanswered. | The doubt outlasts the refusal. The failed read says that nothing was changed. |
| A notice was off screen. | It stood at the top of a scrolled page. | It sticks to the window. |
| History ended at a full restart. | It is kept in memory. | The console's page in the manual says so too. |

**Fix.** As in the table. Which of the two ways the tester met is not known.

**Test.** `ConsoleTest.aSearchOrRedriveSaysWhatIsSo`, whose seven stories all failed before.

**Cost.** Text cannot be searched for with a space at its edge. `tideq search` can.

## Changes made elsewhere

A match stayed listed after another client had purged or redriven it. The page now asks for each match every 5 s, one at a time, and drops those that are gone. Running the search again would scan the whole queue, and watching the counts would miss a purge and as many sends. It costs a read of each match's body.

A last page whose queues, topics or subscriptions had been deleted said that there were none at all. Only a sole page says that now.

**Tests.** The stories `matchesGoElsewhere` and `emptiedLastPage`.
