# An import can miss dead letters, or refuse to resume

**Open.** No fix was tried. An independent test of [the repaired transfers](transfer-notes-trusted-too-far.md) found both.

**Dead letters.** An import learns that its own receives made dead letters by counting the source's dead-letter queue. If its key may not count that queue, it leaves them there and exits with 0, as 0.3.0 did.
A case in `InterruptedTransferTest` is expected to fail.

**A split line.** If a refused line is split into over 2,000 lines, the import does not resume. No test shows that yet.
