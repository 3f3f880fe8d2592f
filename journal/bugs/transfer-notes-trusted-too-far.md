# A transfer's new notes brought two losses, and smaller faults

**Fixed.**

**Found by** an independent test of [that change](../notes-before-sends.md), before any release had it.

**Cause.** Each took some evidence for more than it showed.

| What showed | Why | Now |
|---|---|---|
| **An export deleted messages that no file had,** after its partial file was removed. | "Stored" was believed over the file. We had seen that case, and reasoned that whoever removes the file has lost the rest too. But before the first delete there is no rest. | The file decides, and notes that it does not bear out are undone. |
| **A second import of a file left lines out.** | A line with a `MessageId` had one dedup ID in every import, so the first import's message settled a doubt of the second. | The ID covers the import. |
| `--arrived none`, repeated after a kill, doubled a batch. | It settled doubts that arose after it was typed. | It covers only what a run without the option has listed. |
| A lost answer to a receive made dead letters, with exit code 0, as in 0.3.0. | The retry's success hid the loss. | The client tells of each attempt in doubt. |
| A refused line that was split made it "another file". | Sent lines could only move up. | They may move down behind a refused line. |
| A worker was blamed for the export's own delete by ID. | The note kept a void receipt. | That is dropped first. |

**Fix.** As in the table.

**Test.** In `InterruptedTransferTest` and `FileImportTest`, one for each row, from `anExportWritesAgainWhatARemovedFileHad` on. All failed before.

**Cost.** A file that is imported again within 5 minutes is stored again, as it always was later.
