# One message under a removed master key stopped `restore-queue`

**Fixed.**

**Found by** a tester (a model), on 0.4.0. A queue with one message under an old key and 100 under the new one was purged, and the old key removed, as the manual allowed. `restore-queue --before-purge` gave `KmsNotFound`, and none of the 100.

**Cause.** `QueueBackups` let one message's failure to decrypt fail its page, and no page can be skipped.

**Fix.** Such a message counts in `LostCount`, so the command restores the others, says how many it could not read, and exits with 1. The manual says to keep a key while the backup has its messages.

**Test.** `RestoreQueueTest.aMessageWhoseMasterKeyIsGoneIsCountedAndTheOthersComeBack`.

**Cost.** A node that merely lacks a key which others have counts those messages as lost too. They stay in the backup, so a second run gets them.
