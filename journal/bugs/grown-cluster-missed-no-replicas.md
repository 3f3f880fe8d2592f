# In a cluster that grew from one node, a shard with one replica raised no alert

**Fixed.**

**Found by** an independent tester of the operator's tools, by reading.

**Cause.** The number of replicas that a shard should have was read at a node's first scrape, and kept. After an accepted loss, `tideq_group_missing_replicas` then stayed 0 until that node restarted.

**Fix.** It is read at each scrape. The other figures that the metrics keep from their start never change.

**Test.** `GrownClusterTest`, which fails if the number is kept.

**Cost.** None.
