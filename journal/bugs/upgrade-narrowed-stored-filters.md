# An upgrade narrowed stored filters

**Fixed** before any release had it. An independent test of upgrades found it.

**How it showed.** With one of three nodes upgraded, subscriptions from 0.3.0 got 20 of 30 equal publishes, with no error. An app's unchanged `Subscribe` got 400 if its wildcard was `C:\in\*`.

**Cause.** [Following SNS's `exists`](filters-dropped-events.md) changed the meaning of stored text, and waited for no version. `Subscribe` judged its filter as new before it looked for the subscription.

**Fix.** `Subscription.replacing` applies the new checks, and marks the filter, only if version 8 is active and the filter changes. An unmarked filter with `exists` is read as 0.3.0 read it.
Reading found more ways in which `exists: false` passed less: dots in keys, and arrays that mix values with objects or empty arrays. Those are restored too.

**Rejected.** Switching all filters at finalization only postpones the loss. Marking a filter that is set again unchanged would narrow it at its app's next start.

**Cost.** Two meanings to keep, and no attribute shows which a filter has. An old filter with `exists` gains the meaning of dots only once it is changed. A topic with both kinds scans a body twice.

**Test.** `StoredFilterTest`.
