# Filter policies

**Decision.** Subscriptions' filters are evaluated by code of our own, under a limit on the work for one message. The library that was tried does not fit a shared loop.

## The library

Event Ruler 2.1.0 has almost SNS's syntax, and compiles all of a topic's filters into one automaton. Tenants write both the filters and the messages,
and the work runs on a loop that carries other tenants' shards, so the worst case counts. These are single runs on a busy machine, the first three after a warm-up:

| Filters | Text | Heap | To build | To match one message |
|---|---|---|---|---|
| 1,000 with one exact string each | 55 KB | 1.7 MB | 20 ms | 1.7 µs |
| 1,000 overlapping numeric ranges | 43 KB | 17 MB | 8.7 s | 3.9 µs |
| One with 150 ranges | 5 KB | 0.6 MB | 22 ms | 2.5 µs |
| One with two prefixes and a string, on a message with two arrays of 2,000 items | 53 bytes | 6 KB | 1 ms | 2.7 s |

It matches far faster than ours, but every gateway would build it again at each subscription, and neither step can be interrupted. A loop that stands still for a second loses its leads.

## Ours

A filter is a tree in proportion to its text. A publish walks each of its topic's filters, under a limit of 500,000 steps that [costs only their author](bugs/one-filter-refused-every-publish.md). [The cost of topics](topic-costs.md) has its timings.

The operators were written from general knowledge of SNS, and [later held against its guide](bugs/filters-dropped-events.md), but never against the service. One choice may differ from it:
in an array of objects one item must match all the keys of a nested filter.
