# A power cut after a rotation brought back the expired admin key

**Fixed.**

**Found by** an independent tester of the operator's tools. The operator's machine lost power a second after `admin-key rotate`. `cluster.json` had the old key again, which no longer worked.

**Cause.** The new file was synced and renamed, and its folder was not synced. Backups, certificates and `node.yaml` were created likewise.

**Fix.** `Folders.syncNameOf` follows each.

**Test.** `ClusterFileTest.renamedFileOutlastsAPowerCut` failed before.

**Cost.** One more sync for each such file.

**The fix made a backup fail** in a folder that may be written and not listed, as an independent tester found. Such a folder cannot be opened, and is now left unsynced, as before. `FoldersTest` shows it with a faked refusal.
