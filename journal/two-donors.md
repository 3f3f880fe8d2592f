# Two donors for a rebuild

**Decision.** A snapshot's bodies come from its donor and from one other replica, four batches at a time from each. The second is used only while the first has its four, and only after it has given a body.

## The problem

A donor reads four batches at a time, and each takes 40 to 100 ms between busy nodes. That bounded a shard's rebuild, while the other good replica stood idle and the leader did all the reading.

## Options

| Option | |
|---|---|
| A larger window at the donor | Reasoned only. It puts more on the node that also serves the shard. |
| Batches to each replica in turn | Reasoned only. One of them is often the dead node, and every batch sent there waits out a second. |
| A second donor that has answered a probe (chosen) | In simulation, with 40 ms from either peer, 10,000 bodies came in 2.3 s against 3.9 (`SecondDonorTest`). |

The probe asks for one body that the first donor is asked for too, so nothing waits for it. What the second fails to give goes to the first, under the old rules for gaps. A full disk gets only the first's batches.

It was not timed on real machines, so we do not know that it fills a link. The window has since come to [follow the round trip](a-zones-return.md#a-window-for-bodies).

## A side effect

A damaged donor used to meet all of its damage while it served a snapshot, and now meets half. The scrub, and the reading before a move, find the rest.
`GapTest` counted on that, and now keeps the third replica away.
