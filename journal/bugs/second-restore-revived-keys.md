# A second restore revived revoked keys and suspended tenants

**Fixed.**

**Found by** a tester (a model), on real processes of 0.4.0. A site was restored and backed up again, and then revoked a key and suspended a tenant. A second restore, `--at` a time before the first, gave 200 to both.

**Cause.** Access came from the one cut that the chosen chain's seal named, which was the newest at the *first* restore.

**Fix.** `LaterAccess` goes through the last cut of every later chain, in this place and in those that the backup has moved to. What any of them has ended stays ended. The newest alone would not do: a site that was restored with `--old-keys` has undone its predecessor's revocations.

Reading for the same mistake found four more.

- A rehearsal took its cut's keys, though it holds real messages. It now takes the later ones too.
- A new tenant with a destroyed one's name *and* account gave its keys to the former one's queues. Tenants are now compared by the revision that created them.
- A tenant that was removed later came back active. It is now suspended.
- A key that was revoked after the last cut worked again, for up to 10 s of revocations. A revocation or suspension now starts a cut at once.

**Test.** `LaterAccessTest`, `ChainsTest`, and `SiteBackupTest.aRevocationStartsACutAndARestoreFromTheFormerPlaceHeedsItAndStopsTheSite`.

**Cost.** Tenants can revoke their own keys, so early cuts are bounded: four in a row, and then one for each regular cut. At worst the number of cuts doubles. In one run each on a shared machine, four revocations were all in a stored cut by the time that they were answered, where 0.4.0 took 6.0 s more. Then 30 s of revocations without a pause gave 5 cuts, and 3 on 0.4.0.

**Left.** A revocation is answered before its cut is stored, since the cluster never waits for the store. One that no cut has is undone, and the audit log shows it.
