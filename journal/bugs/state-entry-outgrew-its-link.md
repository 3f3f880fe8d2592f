# One turn's state writes outgrew a simulated link

**Fixed.** Real links take 16 MB, so no real node was at risk.

**Found by** the simulator, in seed 8000005, as a tenant deleted the queues in which it had hoarded leases. An entry of 28 KB stopped a node.

**Cause.** The simulator scales its links down, and allows 24 KB for a turn's state writes. The store ended an entry only at 64 KB, and no turn had come near that before. We did not trace which fix made that turn write more.

**Fix.** The store ends an entry at 16 KB, so the simulator's limit is a true bound. That limit is unchanged.

**Test.** `SimulationTest.promisesHoldBesideATenantThatHoardsLeases` failed before, and the seed is in `failed-seeds.txt`.

**Cost.** A turn with over some 500 writes makes several entries. They still share one sync.
