# The console repeated an old purge as a new one, and misled in three other ways

**Fixed.**

**Found by** a trial of the console in a browser, through a proxy that lost answers.

| How it showed | Cause | Fix |
|---|---|---|
| A purge's answer was lost. A press in the same dialog 386 s later destroyed ten newer messages. A redrive and a send were made twice likewise. | The dialog kept its invocation ID for ever, and the cluster for 315 s. | A call is repeated for 240 s, by whichever of the browser's two clocks has run further. Then its dialog sends nothing. Each press needs the queue's name anew. |
| A proxy's 504 after the node had acted was shown as "failed". So was a retry that the node recognised. | There were two outcomes, and only a broken connection added a word of doubt. | A third: unknown. A change has failed only if a node refused its first attempt. A recognised retry is a success. A redrive's stays unknown while messages are left, as the node has it, and the page shows the task. |
| Page 2 of a dead-letter queue said "No more messages." under "Visible 495". | A page token leaves out later dead letters, on purpose, and the console keeps its token while it polls. | The last page says that the listing ends, not the queue, and offers to start again. |
| With the node hung, bodies and buttons stayed after signing out. | Signing out was a reload. | It ends the session's calls and clears the page in place. |

**Not taken.** Letting a late press go ahead after a warning: a second click would pass it, and a send has no name to type. Going back to page 1 by itself: Next would then seem broken whenever the last page is empty.
A node now remembers a purge for longer, but one of the last release does not, and no node does so for a dedup ID. So one limit serves all three.

**Tests.** `repeatTooLate`, `proxyGivesUp`, `laterDeadLetters` and `signOutWhileHung` in `ConsoleTest`.
