# A restore passed the version gate

**Fixed.**

**Found by** an independent test of backups, on real processes.

**How it showed.** Amid an upgrade from 0.2.0, a restored queue that denied purges was purged through an old node, and one with a `KmsMasterKeyId` stored plain text.

**Cause.** The gate was in the code that parses attributes, which a restore does not run.

**Fix.** `RestoreScreen` refuses topics, encryption and policies that the cluster's version lacks. Running the whole of `Policy.check` would have been wrong, as it is stricter than the release that admitted the text, so its version rules stand apart.

**Test.** `RestoreScreenTest`.

**Cost.** Such queues wait for a second restore, after finalizing. A restore that an old node serves is as unchecked as before.
