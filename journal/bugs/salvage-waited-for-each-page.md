# After `accept-loss`, each page with a lost body closed the queue for another 20 s

**Fixed** by [recovering in place](../recovering-in-place.md), which reads no body. `DamagedSurvivorTest` has the silent replica too. What follows is the record from before.

Then: fixed, if every replica answers.

**Found by** an independent tester of recovery. With 8 MB of the survivor's log zeroed, the salvage dropped 49 bodies every 21 s, though all replicas had long said that they lacked them all.

**Cause.** The 20 s were counted for each page of 256 KiB, from when the copy reached it.

**Fix.** A body is also passed over once every replica has lacked it for 20 s. `BodyRepair` keeps that time, asks again all the while, and starts it anew at each new gap. Any other body waits as before. No other walk waits by the page.

**Not chosen.** One timer for the whole queue would drop a later body at its first failed read. So would reading ahead, in effect: two reads 20 s apart can both fail at a busy replica that has the body.

**Test.** `DamagedSurvivorTest`, which also shows that nothing goes sooner. A first version mended the damage in place, which failed because the damaged file had been cleaned up.

**Cost.** None. While a replica is silent, as after `--gone`, each such page still waits, since that one may have the bodies. Replacing it ends that.

**Still open** while a replica is silent: `DamagedSurvivorTest.aReplicaThatIsSilentIsWaitedForOnce` is expected to fail. A fix must replace `eachPageWaitsForAReplicaThatIsSilent`, which asserts the wait.
