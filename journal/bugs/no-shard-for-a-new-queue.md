# No queue could be created on slow links, and no wide one beside eight dead shards

**Fixed.**

**Found by** an independent tester of the catalog and routing, with links 300 ms late, and with two nodes of five down.

**Cause.** Shards were tried one after another, for a fixed 400 ms each, and a late answer was thrown away. A failure was remembered for 3 s, so a search went round the same eight dead shards, which rank best.

**Fix.** A search asks for all missing parts at once, keeps its trials open, adds more each 400 ms, and takes those that answer. It remembers its own failures to its end.

**A wrong guess.** The first form gave the slow shards' parts to the one that had answered, so a wide queue lay on one shard. A shard now gets a second part only once no trial is overdue.

**The same mistake elsewhere.** The catalog's barriers and writes had a fixed 1.5 s, and a timeout moved the node to another replica, which is further away still. They now get twice the last round's time, up to 4 s, and a node returns to its own replica when that answers late.
From about half a second a hop, a change's four commits outlast a call's 10 s.

**Test.** `ShardPickerTest`, whose four cases failed before.

**Cost.** A queue that is wider than the shards that serve can wait 3 s for the others.
