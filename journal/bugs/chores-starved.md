# Thousands of pending changes on dead shards kept the catalog's leader from all others

**Fixed.**

**Found by** an independent tester, by reading. `PeriodicTaskTest` then showed it. No cluster of that size was run.

**Cause.** A `PeriodicTask` began the first 256 tasks of its list each second, and a task on a dead shard lasts 10 s. So past about 2,560 of those, the first were free again before the rest were reached. An abandoned hold among the rest stopped its queue for as long as the other shards were down.

**Fix.** Tasks that were never tried go first, the newest of them first, and then those that were tried longest ago.

**Tests.** Both of `PeriodicTaskTest` failed before.

**Cost.** The leader sorts what is due, once a second.
