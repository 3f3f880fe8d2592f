# An interrupted restore, run again, never served

**Fixed.**

**Found by** a tester (a model), who killed `backup restore` of 0.4.0 at random in its first seconds. The second run exited with 0. Every node then started as damaged, and no shard got a leader.

**Cause.** A format makes `pages/` first and `identity` last. The restore formatted only a blank directory, and one with `pages/` is not blank. The storage then opened as damaged, and nothing looked at that.

**Fix.** A directory with no identity and no segment is formatted again, since it can hold nothing. Storage that opens as damaged for any other reason is refused by name. It is not deleted, since the command cannot know who wrote it.

**The same mistake elsewhere.** `node.yaml` marks a node as restored, and the restore's note names its cut. Both were created empty and then written, so a kill between the two left a mark with nothing in it. That was found by reading, and has no test. `PrivateFiles.create` now renames a finished draft. `tideq init` refuses a half-formatted directory aloud, and was left.

**Test.** `SiteBackupTest.aDamagedObjectIsNamedAndTheRestoreResumesOnceItIsBack` resumes from a directory that has only `pages/`.

**Cost.** None.
