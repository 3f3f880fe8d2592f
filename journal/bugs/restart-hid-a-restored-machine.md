# A restart hid that a machine had been restored with its memory

**Fixed** while any peer has run since the snapshot.

**Found by** a tester (a model), on three real nodes. Node 2 was stopped for a snapshot of its virtual machine with memory, as one does before an upgrade. It then acknowledged ten sends with node 1, while node 3 was cut off.
Node 1 died, and the machine was reverted, which we imitated by putting back its disk, its mark and its monotonic clock. Nodes 2 and 3 served without the ten. The guarantees allowed that only if every peer had restarted, and node 3 had not.

**Cause.** The mark goes back with the memory, so only [a leap of the cluster's clock](../proving-a-disk-current.md#a-machine-that-is-restored-with-its-memory) can tell. A new process simply adopts its peers' count, and has nothing to leap from.
It looked like a node that had been stopped all that time, but is not the same: that one's machine would have counted the time.

**Fix.** Each second the node stores in its mark how far the cluster's time is ahead of the machine's monotonic clock. The next process expects that lead, and one that has grown by over 10 s is a leap like any other.

| Not taken | Why |
|---|---|
| Go on with the last process's count | Deadlines rest on a new process knowing nothing of the time before it. |
| Store the lead with each promise | An idle node's would grow stale as clocks drift, and its next crash would count as a reboot. |
| Compare wall clocks | A hypervisor sets them when it resumes a machine. |

**Cost.** A machine that is suspended for over 10 s while its node is stopped counts as rebooted. So does one whose clock drifts that far from its peers' in a stop of days.

**Test.** `OldDiskTest.soDoesOneWhoseSnapshotWasTakenWhileItsNodeWasStopped` failed on all ten seeds without the fix. `nodeThatWasStoppedForLongServesBesideADeadOne` guards the other side. The whole-cluster simulator does not restore memory.
