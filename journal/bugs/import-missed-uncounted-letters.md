# An import missed dead letters, or refused to resume

**Fixed.** An independent test of [the repaired transfers](transfer-notes-trusted-too-far.md) found both.

| How it showed | Cause | Fix | Test in `InterruptedTransferTest` or `FileImportTest`, which failed before |
|---|---|---|---|
| A receive's answer was lost, ten messages became dead letters, and the import exited with 0. | It learns of such letters by counting the dead-letter queue, and took "may not count" for "none". So did a count that failed only at the end. | With either count unknown it names that queue and fails, once. | `aLostReceiveIsReportedIfDeadLettersCannotBeCounted` |
| A refused line was split into over 2,000, and the import took the file for another. | It looked for the lines that it had sent within one chunk's length. | It looks up to 100,000 lines further. Some limit must stay, since a wrong file would otherwise be read into memory. | `aRefusedLineMayBeSplitIntoMoreThanAChunk` |
| A line was mended so that it equalled a later one, with the same result. A later test found this. | Equal lines are named by their count, so the mended one seemed to be the sent one, out of order. | Its place is not judged if an equal line is still unsent. A first fix spared only the next equal line, though all later ones shift. | `aMendedLineMayEqualALaterOne` |

**Cost.** Every resumed transfer may have lost a receive. So one whose key cannot count the dead-letter queue now ends with 1, and the next run with 0.
