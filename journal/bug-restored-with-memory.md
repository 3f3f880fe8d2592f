# A machine that is restored with its memory can lose sends

**Fixed** from the first greeting of a peer that saw its later state. **Impossible** before that greeting.

**Found by** reading, during the work on [the roll call](bug-vote-before-the-witness.md). No real hypervisor was used, and no simulated process can go back in time: the tests suspend a node, and have a peer claim to have seen more.

**What cannot be fixed.** Take two histories, in which node 3 is cut off, and the leader 1 then dies as node 2 wakes and the cut ends.
In the first, node 2 was suspended meanwhile. In the second it ran on, committed sends with node 1, and was put back to its memory and disk of that moment.
Nodes 2 and 3 have the same state in both, and get the same messages. In the first they are a sound majority, and must serve. So they serve in the second, without those sends.
The same holds while node 1 is merely slow, since no wait tells that from its death. `ReturningDiskTest.machineThatMayHaveBeenRestoredElectsNobodyWithALaggingPeer` is expected to fail.

**What that left out.** A greeting shows a rollback by a synced address that the node has not reached. A restored machine kept its run, so its next writes, in any group, took it past that address. It then stayed trusted for good.

**Fix.** When the cluster clock leaps by a second or has a gap, the node ends its run at what it had promised, and begins another, as a restart would. A sighting of more in the old run is then proof at any later time.
It stays unnoticed only if the peers that it hears have missed as much time, or it writes past the lost state before it hears any.

**Not taken.** Making every sleeper suspect would close a shard for good when two of its machines are suspended. A roll call at each waking would cost 5 s beside a silent node, and only narrow the race above.

**Wrong guess.** The new test first failed with the fix. A suspended simulated node finds all the frames that were sent to it meanwhile, and catches up in steps of 100 ms. A restored machine's connections are dead, so the test now cuts it off.

**Tests.** In `ReturningDiskTest`, `runThatWasRestoredWithItsMemoryIsSuspectThoughItHasWrittenSince` fails without the fix, and `suspensionsAndRestartsMakeNoSuspect` guards the other side.

**Cost.** After a leap or gap, a node syncs once more and opens its links again.
