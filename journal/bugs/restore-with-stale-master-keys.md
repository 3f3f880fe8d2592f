# A restore sealed the old site though `master-keys` was out of date

**Fixed** for the keys that the cut has in use.

**Found by** two testers (models), on real processes of 0.4.0. With a file from before the last rotation, `verify` said "whole", and `restore` sealed and exited with 0. The new site answered `KmsNotFound`.

**Cause.** The restore checked only that the file exists, and did so after sealing.

**Fix.** Both commands compare the file with the cut's catalog. The restore refuses before it seals. With no file at all it still only warns, since nodes may get their keys from a secret store. That is also the way on if a key is lost for good.

**Test.** `SiteBackupTest.aSecondStartKeepsTheOptionsAndNoDrillOrOldMasterKeysPassForTodays`.

**Left.** A retired key that old messages still need is not missed, since the catalog names only those in use.
