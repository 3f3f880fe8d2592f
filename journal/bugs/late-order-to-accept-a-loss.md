# A late order to accept a loss overwrote a sound majority

**Fixed.**

**Found by** an independent tester, with a proxy that held one order. `accept-loss` got 503, and was repeated through another node. Later the survivor was cut off, and its two peers acknowledged 50 sends.
The order then arrived. The survivor began another era and overwrote them, and `status` showed nothing.

**Cause.** The order named only the group, and the replica checked only that it had no leader.

**Fix.** The order brings back what the survey saw: the term, the end of the survivor's log, and a reading of the survivor's own steady clock. It is refused if the replica or the catalog has a later term,
if the log has changed, if the node has restarted, or after 10 s, when its command has given up. The age is needed because a survivor that has been cut off all along looks just as it did.

**The other orders.**

- A late `delete-lost` deleted messages that were lost only after the command had failed. It has the same limit of age now.
- A late recommendation of a copy of the catalog displaced a better one, so an old copy was restored while the better one's node was out of sight. The best of the last 15 s now counts.
- The orders of a move carry its placement, and are ignored under another. The steps of a restoration carry the number of their loss. The rest only read, or offer bodies.

**Tests.** `LateAcceptanceTest` (all but its control), `MoveSafetyTest.aLateOrderDeletesNoMessageThatWasLostSince` and `BrokenRestorationTest.aLateRecommendationDoesNotDisplaceABetterOne` failed before.
The last passed at first, because the survivor had borrowed the better copy while it waited.

**Cost.** Reports and both orders are longer, in peer protocol 7. Of two acceptances at once, one or both can get 503. A better copy's node that is named as gone by a second command delays the restoration by up to 15 s.

**What that left.** An order could [wait through a suspension](order-waited-through-a-sleep.md), and a move's last word could [reach the same move again](late-word-spared-bodies.md).
