# An export wrote its summary over its messages

**Fixed.**

**Found by** an independent test of clients. `tideq export jobs --to /dev/stdout --yes > FILE` emptied the queue, and "Moved 5 messages." overwrote the first line. 0.3.0 did too.

**Cause.** Through the redirection `/dev/stdout` is a plain file, which was all that the export asked.

**Fix.** It refuses a file that is its standard output or error, under any name, before it receives anything.

**Test.** `TransferTest.anExportRefusesAFileThatItPrintsTo`.
