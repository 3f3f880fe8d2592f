# An expiry under a new leader was not counted

**Fixed.**

**Found by** the project's own records.

**Cause.** Only the leader that had asked for a floor took it for an expiry.

**Fix.** The node that leads when a floor is applied counts what it closes, if all of that is past its retention, within a second.

**Test.** `CensusTest.anExpiryThatCommitsUnderTheNextLeaderIsCounted` failed before.

**Cost.** A purge in its messages' last second counts as an expiry. By the code, a hand-over just after the commit can count one expiry on both nodes.

**Not changed.** A queue's first burst of lapses raises no alert. `TideqLeasesLapse` is for lapses that go on for 15 minutes, so it is not meant to fire for one burst. [The totals show it](../metrics-without-cost.md).
