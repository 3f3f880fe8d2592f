# One subscriber's filter made a topic refuse its owner's publishes

**Fixed.** An independent test of tenants' isolation gave a partner the right to subscribe, and one wildcard of 7,000 characters. Each event with 2 KB under that key then got a final 400, so no other subscriber had it either.

## Causes

- A wildcard was charged the product of its length and the text's, since `String.indexOf` can take that long. `Wildcard` now makes one pass, and is charged for that.
- All of a topic's filters shared one `Effort`, and its end refused the publish. A cheaper wildcard does not mend that: 150 prefixes on an array of 4,000 items do the same.

## What to do when a filter has run out

| Option | Verdict |
|---|---|
| Count it as no match | A silent loss |
| Finish it in slices, or on another thread | Exact. But a topic's filters can hold over 10,000 wildcards, each of which reads a megabyte. The owner's publish would time out instead of being refused. |
| Refuse costly filters when they are set | The cost is the product of filter and message, and 0.3.0 has stored filters. |
| Count it as a match | Loses nothing. But an owner may subscribe a partner's queue with a filter in order to withhold the rest. |
| **Let it cost its author** | Chosen. The owner's own filters still refuse the publish, with a message that names the limit. A guest's pass it, which shows the guest nothing that it could not have by removing its filter. |

Each guest has an equal share of 500,000 steps, and then draws on 500,000 that all guests have in common. So a guest cannot use up another's share, and one large filter among many small ones is still exact.

## Cost

A guest whose filters pass the limit gets a message that it may not have wanted. A message can take three times the steps that it could before.

## Tests

`TopicFiltersTest.aLongWildcardIsOneComparison` and `aPartnersCostlyFilterRefusesNoPublishAndLosesNothing` fail against 0.3.0. `FilterTest` compares `Wildcard` with a regular expression.
