# A FIFO message whose delay had ended waited behind the newer backlog

**Fixed in part.** It no longer waits for the backlog to be used up, but can come some receives late. The order within each group always held.

**Found by** an independent test of [the fix](../sifting-behind-delays.md) for the search behind delays. It sent one message under a delay of 900 s, one under 20 s and 5,000 under none, and received one.
After the shorter delay, 4,870 newer messages came first with 5,000 groups, and 4,980 with five. Before that fix it was 120.

**Cause.** A pick took what it knew already, from known groups or cleared messages, and searched only for what it then lacked. So a round of the sieve advanced only as fast as the backlog was received, and the message waited for the next.

**Fix.** A pick first searches what is older than its first unblocked group, and sorts what is older than the next cleared message. In the same test on a real node, 10 newer messages now come first in both cases.

**The same mistake elsewhere.** With no longer delay at all, the message came after a group whose backlog had been searched while it was blocked.

**Wrong guess.** That the first half of the fix would do. With no group known, a pick still took the cleared messages first.

**Cost.** While delays keep ending behind a longer one, rounds follow each other even if receives find enough. That was not measured.

**What remains.** A pass that outlasts a turn does not hold up receives, so they take newer messages until the present round has ended and the next has reached the message. Two ways out were not built:

- Starting the round over would let delays that keep ending [starve the receives that wait for a whole one](deletes-restarted-the-fifo-search.md).
- Holding receives back would stall a queue that has messages to give, for a round each time that a delay ends.

**Tests.** `EndedDelayOrderTest`, all of which failed before. `itComesFirstInADeepBacklogToo` still does, and is marked as a known bug.
