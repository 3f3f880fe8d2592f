# An import sent nothing, after a trial on a rehearsal's copy

**Fixed,** except for a restore at the same addresses.

**Found by** a tester (a model), on unchanged processes of 0.4.0.

**How it showed.** The import moved 100 lines to the copy. On the live site it then moved none, and exited with 0.

**Cause.** Its progress knew a queue by its ARN and time of creation, and a restore keeps both.

**Fix.** The progress also has the queue's `Site`: hashes of the endpoints of the three nodes with the lowest IDs. An import refuses a progress that shares none with the cluster, so one or two of those nodes may be replaced between runs. The attribute is given only by name, so no program's `All` changes. A progress of 0.4.0, or one begun through a node of 0.4.0, is taken up unchecked.

| Other mark | Why not |
|---|---|
| An era or the loss mark, as first proposed | A restore is a cold copy, and changes neither. |
| The endpoint that the command called | An import may be resumed through another node. |
| The last message's ID | A worker may have deleted it. |
| A new row, written by the restore | It would cover the same addresses too, but needs a new stored form. |

**Cost.** One more call at an import's start. An import that was begun through an upgraded node is refused through one of 0.4.0.

**Test.** `SiteBackupTest.anImportThatWasTriedOnARehearsalIsNotTakenForDoneOnTheLiveSite`.
