# An export's file that is removed takes its messages with it

**A limit.**

An export checks its file, writes and syncs a batch, and then deletes those messages from the queue. If the file is removed, replaced or emptied after the last check, that batch goes with all the earlier ones.

No further check closes this. A removal just after any check looks the same as none, and a removal just after the delete takes the same batch. The export notices at its next check, or at its end, and exits with 1.

**Tests.** In `InterruptedTransferTest`, `anExportFailsIfItsFileGoesAfterTheLastWrite` and `anExportStopsWhenItsFileIsReplaced`. [The manual](../../docs/apps/import-and-export.md#files) says to leave the file alone.
