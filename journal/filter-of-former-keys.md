# Ending the look-ups after a widening

**Decision.** Each node fetches a Bloom filter of a former part's dedup keys, and looks up only the sends and receives that it may contain. It trusts no client's clock, and needs version 10.

## The problem

For 315 s after a widening, each send whose key had moved asked its old part and its new one, and each receive's first attempt asked the old part. At width 4 that part should get 0.75 calls a message, and got 2.5.
A queue that had just been widened carried 38 to 52% of one that was created wide, and one fell 895,000 behind.

## Options

Only the first and the last were built.

|Option|Why not|
|---|---|
|Skip the look-up for a first attempt that was signed after the widening|It reached 100 to 110% of the control. But a client with a fast clock has its resends stored twice. It is now the planted bug `widening-trusts-client-clocks`, which fails 14 of 15 seeds.|
|The same, by the latest signed second that the old part took before its fence|Safe, but one client 15 minutes ahead undoes it for all. It does nothing for dedup IDs, doubtful IDs or SDKs that do not number their attempts. It needs new replicated state, and a second mechanism for receives.|
|A filter, held by the new parts' leaders|Fewer copies, but a send would need a new, conditional form, and each new leader would start without one.|
|**A filter, held by every node**|Chosen.|

## Why one filter serves all calls

A send's entry may lie apart from its key, or among the retried keys, and a retried receive leaves a note. All of these keep the key's high half, so the filter holds that alone.
Entries do not name their subjects, and do not show which part their key now picks. So the filter has **all of the shard's keys**, at 12 bits each: 6 MB for 4 million.

- **It is not replicated.** A leader makes it from its rows, 16,384 keys a turn, once it has applied the fence. It catches up before each page, so pages of one size fit together across leaders.
- **A further widening** needs new copies, since the part has taken keys meanwhile that move now. The leader keeps its filter for 30 s after the last page, and then only extends it. To keep the old copy is the planted bug `filter-outlasts-its-width`, which fails 10 of 16 seeds.
- **A quiet queue on a busy shard** should cause no scan. So a node gets a filter only once it has made one look-up for each 4,096 keys.
- **Memory** comes from the dedup budget: at most an eighth, and only while no send would be refused for it. Without a filter, calls are looked up as before.

**A wrong guess** was that a fenced part's keys never change. An accepted loss can commit a survivor's tail, with a send that the lost history never had. A look-up would find that, and an older filter would not.
So a copy lapses after 10 s, unless a quorum confirms that the shard's count of losses is the same. That is as long as a call could already take from its look-up to its append. A shard gives no filter while a loss may have taken keys.

The review also found [a retry that left no note](bugs/retry-between-the-fences.md).

## Measured

Four nodes held the shards, two to a core beside a busy loop, and two drained ones took the calls. Closed loops of 5 s with bodies of 4 KB, in turn, in one cluster. A trial build had a switch for the filters, and did not widen by itself.
**The host took 13 to 58% of the processors meanwhile,** so single figures are rough. Every message passed its checks. In thousands a second:

|Keys in the window, and widths|Narrow|Widened, no filter|Created wide|Widened|Of the control, without and with|
|---|--:|---|---|---|---|
|0.7 million; 1, 4|1.4|2.8, 2.6, 2.4|4.7, 5.4, 4.0|3.1, 5.5, 3.8|59, 47, 61%; **66, 102, 94%**|
|1.8 million; 1, 2, 4|2.6|3.7, 6.0, 5.6|5.9, 9.8, 8.8|9.4, 8.8, 7.4|61, 62, 63%; **158, 90, 84%**|

The medians are 61% and 92%. From 10 to 16 s after the last widening, the queue carried 5.9 and 9.8.

|Filter|Leader|Time from the widening until every node had it|
|---|---|--:|
|1.1 MB|A third of a core|1.6 s|
|2.7 MB|The same|6.6 s|
|2.7 MB, at a second widening|The same|0.5 s|
|97 to 322 KB, for four queues that the cluster widened at the brief's peak|On 27 machines|0.7 to 1.0 s|

Two earlier runs were wasted: the cluster had widened the queue while its window was being filled, so the "narrow" queue was wide.

## What remains

- Until the filter comes, the old part has the look-ups and the scan. In those 6.6 s the queue carried about 1,000 a second, and 2,600 before. The two causes were not timed apart.
- A window of 4 million keys was not timed, since the machine was too slow to fill one.
- While a former part's shard is down, its filter lapses, and the sends whose keys it had get 503 as before.
- The eighth is not shared out among tenants. One that fills it leaves others with their look-ups.
