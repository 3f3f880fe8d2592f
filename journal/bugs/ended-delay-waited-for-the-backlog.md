# A FIFO message whose delay had ended waited behind the newer backlog

**Fixed in part.** It no longer waits for the backlog to be used up, but can come some receives late. The order within each group always held.

**Found by** an independent test of [the fix](../sifting-behind-delays.md) for the search behind delays. It sent one message under a delay of 900 s, one under 20 s and 5,000 under none, and received one.
After the shorter delay, 4,870 newer messages came first with 5,000 groups, and 4,980 with five. Before that fix it was 120.

**Cause.** A pick took what it knew already, from known groups or cleared messages, and searched only for what it then lacked. So a round of the sieve advanced only as fast as the backlog was received, and the message waited for the next.

**Fix.** A pick first searches what is older than its first unblocked group, and sorts what is older than the next cleared message. In the same test on a real node, 10 newer messages now come first in both cases.

**The same mistake elsewhere.** With no longer delay at all, the message came after a group whose backlog had been searched while it was blocked.

**Wrong guess.** That the first half of the fix would do. With no group known, a pick still took the cleared messages first.

**Cost.** While delays keep ending behind a longer one, rounds follow each other even if receives find enough. An independent test ran the builds side by side, once each, with 200,000 messages and a delay that ended each second.
The node took 5.1 s of CPU in 18 s, against 3.3 s before. A receive's 99th percentile was 20 ms against 7 ms, and its median was the same.

**What remains.** A pass that outlasts a turn does not hold up receives, so they take newer messages until the present round has ended and the next has reached the message. Two ways out were not built:

- Starting the round over would let delays that keep ending [starve the receives that wait for a whole one](deletes-restarted-the-fifo-search.md).
- Holding receives back would stall a queue that has messages to give, for a round each time that a delay ends.

**Tests.** `EndedDelayOrderTest`, all of which failed before. `itComesFirstInADeepBacklogToo` still does, and is marked as a known bug.

## With no longer delay

**Fixed.** An independent test of this fix delayed 40,000 messages of one group and then one of another, and received and released 100 newer groups meanwhile. After all delays had ended, 20 newer messages came before the other group's.

**Cause.** The search before the first unblocked group stopped after 8,192 steps, and the receive took what was known. And a group stays unblocked until its claim commits, so a second receive in that time searched nothing, even behind 2,000.

**Fix.** The search runs to the first group that is not reserved. If its steps run out ahead of the first delay, the receive takes nothing newer, and goes on a millisecond later, as one does that has found nothing yet.
Unlike a round of the sieve, that search is made once, so holding receives back ends. Watches and move tasks are not held.

**Cost.** Such a receive waits about a millisecond for each 8,192 messages. A restart adds no wait: behind a blocked million, a lapsed lease came after 64 simulated ms both before and after.

**Tests.** `itComesFirstBehindTheBacklogOfABlockedGroup` and `itComesFirstWhileTheClaimOfAnOlderGroupIsUnderWay` failed before.
