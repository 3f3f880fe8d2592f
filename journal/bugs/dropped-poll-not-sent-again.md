# A long poll that its leader had dropped was not sent again

**Fixed.**

**Found by** reading, and then shown in simulation. It was not shown on real processes.

**Cause.** A leader that loses a link ends that node's polls, and tells it to ask again. That answer can be lost with the link, while the node's own connection holds. It then waited out the poll beside a visible message.

**Fix.** A beacon says how often the leader has done so to its receiver. When the count rises, the router sends its calls again. One with parked polls gets a beacon every 3.3 s.

**Test.** `RetriedReceiveTest.pollThatItsLeaderDroppedWithALinkIsSentAgainThoughItsRouterWasNotTold` failed before.

**Cost.** One byte in each answer between nodes.
