# A restore went back to the first master key

**Fixed** in 0.4.0, for backups that are taken after finalizing.

**Found by** reading the manual's warnings.

**How it showed.** The catalog says which master key is in use, and its backup left that out. After a restore into an empty catalog, sends were encrypted under the founding key again, which the operator may have rotated away because it leaked.

**Fix.** The first page of a backup ends with each alias's key ID. A restore writes those that the catalog lacks before any tenant, so a node that knows a restored tenant knows the key. `--tenant` brings them too.

| The backup is | A key that some node lacks | Why |
|---|---|---|
| The cluster's own | Is put in use, and that node refuses sends | The other choice is the key that was rotated away. |
| Another cluster's | Is left out, and the report says so | It would stop the sends of tenants that were here before. This cluster's own key was never rotated away, and the other's founding key can never be held here. |

**What stays.** A rotation after the backup is lost like any later change. The report and `status` say so if the nodes hold a newer key. Choosing that key unasked was rejected: `new-key` may have been run, and its file never copied.

**Test.** `BackupTest.aRestoreGoesBackToTheMasterKeyThatWasInUseAndUndoesNoLaterRotation`, in `acceptance`.
