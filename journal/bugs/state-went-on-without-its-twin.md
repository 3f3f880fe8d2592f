# A state store went on while its stream had yet to diverge

**Fixed.** An export of the diverged replica could leave out the sends that only it had.

**Found by** reading, and listed as left over in [an earlier fix](committed-entries-dropped-silently.md).

**Cause.** A returning node's state store waited for its stream to compare itself with a leader. But it waited only for 5 s, and only if a voter had answered the stream's roll call with another term.
It then took the other history's records, by which the kept messages were deleted. The test showed a wider form: after a reboot a replica holds no roll call, so its twin did not wait at all.

**Fix.** After each start or break, a replica takes no entries until its twin has seen a leader's lineage, however long that takes. The twin goes on asking for one, since a leader that has removed it would send none.

**Test.** `DivergedShardTest.andThoughTheStreamHasNoLeaderForLong`. Without the fix the state store applied later entries in both cases, with and without a reboot.

**Cost.** A restarted node's replica does not count toward a commit while the shard's other group has no leader. The simulator's bounds on stalls still hold.
