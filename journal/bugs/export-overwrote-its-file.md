# An export wrote its summary over its messages

**Fixed.**

**Found by** an independent test of clients. `tideq export jobs --to /dev/stdout --yes > FILE` emptied the queue, and "Moved 5 messages." overwrote the first line. 0.3.0 did too.

**Cause.** Through the redirection `/dev/stdout` is a plain file, which was all that the export asked.

**Fix.** It refuses a file that is its standard output or error, under any name, before it receives anything.

**Test.** `TransferTest.anExportRefusesAFileThatItPrintsTo`.

## What an independent test of the fix found

**A loss.** `--to jobs.new --progress-file jobs` emptied the queue and left no file, since the progress deleted `jobs.new` as its own draft. A draft now has a random name, and nothing is deleted. A kill amid a rewrite can leave one behind.

**A queue was taken for a file.** An ARN, or a URL with no scheme, emptied the source into a local file of that name. Those are refused, and `./` still names such a file.

**Tests.** In `InterruptedTransferTest`, `anExportKeepsAFileThatIsNamedAfterItsProgress` and `aQueueWithNoSchemeIsNotTakenForAFile`.
