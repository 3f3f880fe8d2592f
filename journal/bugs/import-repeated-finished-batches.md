# A killed import doubled lines that had long been confirmed

**Fixed.**

**Found by** an independent test of import and export. One FIFO group went over a link with a round trip of 200 ms. Killed after 5.5 minutes and run again at once, the import stored its first lines again, behind later ones.

**Cause.** Progress was saved every 2,000 lines, however long they took, and the dedup IDs of the first had lapsed.

**Fix.** [A note of each message](../notes-before-sends.md). Ctrl-C now also ends after a batch, and not a chunk.

**Test.** `FileImportTest.aKilledImportRepeatsNoConfirmedLineThoughTheQueueHasForgottenIt`, and the two tests of a late run there. All fail on 0.3.0.

**Cost.** A sync of the progress file before each batch, shared among the workers.
