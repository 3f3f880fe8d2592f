# A node away from the catalog kept old routes, and beside a busy one old keys

**Fixed.**

**Found by** an independent tester of the catalog: a node missed a `TagQueue`, returned while the catalog was down, and answered 503 for that queue while its peers served it. The second form was in [our own notes](../shutting-out.md).

**Cause.** A node borrowed a peer's copy only for a change of keys, tenants or nodes. And a loan was given up whenever the lender's copy changed.

**Fix.** After 2 s with no help from the catalog, a node borrows any newer copy. A lender keeps its last changes, and each page carries those of the keys before it. A borrower that is a little behind gets only those.
A reload or a loan empties that list, since the borrower's revision may be of a history that was lost. The first poll after a loan is no longer parked, which could hold a call for 5 s.

**A mistake on the way.** The first form showed each of a key's recent values in turn. A replaced node then took the steps of a past move for a live one, and dropped the last good copy of a body. `MoveSafetyTest` caught it before it landed.

The changed timing also failed `BalancingTest.tradesFollowAGrowthWithoutARest`: a survey fell into the handover of a lead, and no trade was planned until the next. Such a survey is now repeated soon.

**Test.** `ShutOutTest.nodeThatMissedAQueuesChangeServesItWithoutTheCatalog` and `nodeThatIsCutOffFromABusyCatalogLearnsOfARevocationFromItsPeers`. Both failed before. `nodeThatHasBorrowedACopyWaitsForNoParkedPoll` fails if that poll is parked.

**Cost.** One page of heap on each node. The peer protocol changed.

**What stays, and why.**
- A node that reaches nobody who knows of a revocation has seen the same whether or not it happened. To refuse in both cases would stop every queue whenever the catalog is away. A wiped node that reaches nobody is in that position for the first admin key, which it takes only for `Status` and `NodeInfo`.
- Grants were [mended later](grants-outlived-tenants.md).
