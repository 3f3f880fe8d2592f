# A cut-off node with no replica stayed ready

**Fixed.**

**Found by** a reading of the manual against itself: one page said that a cut-off node turns unready, and another excepted this one. A load balancer kept sending it calls that could only fail.

**Cause.** A node judged whether it was cut off by its replicas' leaders, and this one has none.

**Fix.** Such a node pings one peer twice a second, and searches among the others when that falls silent (`IsolationDetector`). After 3 s with no answer it turns unready.
The catalog's feed would not do as the sign, since nodes serve on while the catalog has no majority.

**Test.** `SteeringTest.nodeWithNoReplicaIsReadyOnlyWhileItReachesAnother`.

**Cost.** Two small messages a second from each such node.
