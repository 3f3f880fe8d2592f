# Replicas that shared a zone were never moved apart

**Fixed.**

**Found by** an independent tester of the operator's tools. After the only node of a zone was drained and undrained, the loss of one zone stopped the catalog and a third of the queues. `status` had said that they would be parted.

**Cause.** The planner moved replicas off dead or drained nodes, and to even out numbers. It had no step for a crowded placement.

**Fix.** `Planner.spread` follows the repairs. It moves one of two replicas that share a zone or machine, the catalog's too. Every other step keeps domains distinct, so none undoes it.

**Test.** `PlannerTest.replicasThatShareAZoneAreMovedApartOnceThereIsAThird`.

**Cost.** A crowded cluster moves replicas after its upgrade. A zone of one node gets a replica of every shard that fits on its disk, as it would in a new cluster.
