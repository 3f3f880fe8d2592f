# Beside a slow upload, stored cuts ended no purge's note

**Open.**

**Found by** a tester (a model), on real processes. Every cut was stored, yet after 512 purges in all, `--before-purge` said that later ones may have gone unnoted.

**Cause.** `Round.poll` stops asking a node that has finished. That node drops its share 8 s later, and so never calls `Capture.published`.

**Fix.** None has been tried. The round could go on polling finished nodes.

**Test.** `BackupFaultsTest.aStoredCutEndsThePurgesNoteOnANodeThatFinishedEarly`, marked `@KnownBug`.
