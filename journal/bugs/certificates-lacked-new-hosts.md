# After a change of address, no client could call a node

**Fixed.**

**Found by** an independent test of the operator's tools. One node moved to a new host as the manual said. In another cluster, with a proxy between two nodes, the authority was replaced. Both times clients refused the certificate, and `status` said "All is well".

**Cause.** No command made one node's certificate. `certificates issue` named only the host of `peer`, as the answering node dials it. And peers check a node's ID, not its host, so no node noticed.

**Fix.** `certificates renew` makes one node's certificate under the same authority. Both commands name the hosts of its `peer`, its `endpoint` and its entry in the cluster file. The `status` command shakes hands with each node that is up, as a client would. The console does not.

**Test.** `RotationTest.aCertificateThatLacksItsNodesNewHostIsReportedAndMadeAgain`, which failed before.

**Cost.** A handshake with each node in `status`, side by side. An endpoint that is silent delays it by 3 s.
