# Leads kept moving for minutes when most links were nearly full

**Fixed** in the simulator, which is where it showed. It was not measured on real links.

**Found by** the project's own [sweep of seeds](../toward-100000-seeds.md#shares-that-all-fall), which has the trace.

**Cause.** A node cut its share again by round trips from before its last cut had relieved it, and so overloaded another. Probations then kept every share low, until the only cut left was to nothing.

**Fix.** A strained node cuts again only if its last six round trips also call for it. No probation holds a node down while all the partners that it hears are short too. A node's first verdict is as before.

Each remedy by itself, in a copy of the test with a tenth of its calls, on seeds 90 to 105:

| Remedy | Seeds of 16 that fail |
|---|--:|
| None | 4 |
| No cut, not even a first, unless the latest round trips call for it | 1 |
| No probation among short partners | 2 |
| Both | 0 |

We then left the first cut alone, since a lossy link has good moments. With the test's full load, seeds 90 to 130 all pass, with no overloaded second after the 90th. Before, 95 and 99 failed, of 90 to 101.

**Cost.** A node that is slow for good is tried again sooner while all its partners are short. Settling still takes 28 to 80 overloaded seconds, since several nodes that fill at once each take themselves for a lone outlier.

**Tests.** `BalancingTest.leadsAlsoSettleIfMostNodesHaveCutTheirShares` runs seeds 95 and 99. The test that was expected to fail went through 91 to 130, and stopped at the first failure; all of them take over 20 minutes.
`LeadShareTest.noProbationHoldsItDownWhileAllItsPartnersAreShort` has the second rule.
