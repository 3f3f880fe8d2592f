# An export cut earlier messages off its file

**Fixed.**

**Found by** an independent test of transfers. A file of 100 messages had lost its final newline. The next export cut off 1 of them (a typo, or another encoding) or all 100 (joined lines, or CR line ends), and exited with 0. 0.3.0 did too.

**Cause.** Whatever followed the last LF, began as an export's line does and did not parse was taken for a torn write.

**Fix.** `TornLine` wants two proofs. The bytes are sound JSON that stops inside its first value, so no whole message is among them. And their message has yet to be moved: the progress says so, or the source still has that ID, which serves a run that left no notes.
Any other bad line is refused, and a missing newline is added only after the whole file has been read.

**The same trust elsewhere.** An export went on writing to a file that an editor had replaced, and deleted those messages. It now checks the file's identity and size before and after each batch's write.
What it wrote between the editor's read and its save is still lost, and the error warns of that.

**Tests.** In `InterruptedTransferTest`, `anExportCutsNothingButTheStartOfALineWhoseMessageItHasYetToMove` and `anExportStopsWhenItsFileIsReplaced`.

**Cost.** A torn line with zeros in it, or with neither a note nor a whole ID, must be taken out by hand.

## What an independent test of the fix found

**A regression.** A file that was renamed amid an export shared 90 to 240 of 20,000 messages with the rerun's file. The second check came after the sync, so batches that were durable in the renamed file stayed in the queue too.
Both checks and the write are now under one lock, and a batch that fails the second is taken off the file again. Dropping that check would have lost a batch that was written just after a replacement.

**A gap.** A file that was emptied amid a batch got a hole of zeros, and the export exited with 0 in 2 runs of 10. The next write, at the old position, had restored the size. Writes now use `O_APPEND`, and the size is compared with a count of the bytes written.

**Tests.** `InterruptedTransferTest.aFileThatIsRenamedAmidAnExportSharesNoMessageWithTheQueue` and `AppendedFileTest`.

**The repair's own gap,** found by the last independent check: with no check after the sync, an export exited with 0 though its file had been removed during the last one. It now checks once more at its end.
That batch is gone with the file, like all before it, and the command says that messages may be lacking. That part is open, with no test: before the repair the batch stayed in its queue, and a renamed file doubled it. `anExportFailsIfItsFileGoesAfterTheLastWrite` failed before.
