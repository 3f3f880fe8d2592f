# An import took a file with several split lines for another

**Fixed.**

**Found by** an independent test of clients. One long line was refused, and the user split all the long ones. The import called it another file, and its advice to delete the progress gave 2,487 messages for 2,025 lines. 0.3.0 did not have this.

**Cause.** `FileImport.resume` let sent lines move down only behind a line that had been tried and refused. Other workers had passed long lines that were never tried. It compared line numbers, and [each earlier failure](import-missed-uncounted-letters.md) had added an exception.

**Fix.** One rule in `SentLines` replaces them: a line that was not sent may have become any number of lines, and nothing else has changed but at the end. That is a match with wildcards, by content, so equal lines need no case of their own.
To ask only that every sent line is still there would be simpler, but would again [take Tuesday's file for Monday's](import-took-another-file-for-its-own.md).

**Test.** `FileImportTest.aLineThatWasNeverTriedMayBeSplitToo`, and random edits in `SentLinesTest`.

## What an independent test of the fix found

A line that was split into 3,000 was still refused if an early piece equalled the last sent line. The piece took that line's dedup ID, so the chunk ended short of it. A resumed chunk now grows unless `SentLines` is content too.

**Test.** `FileImportTest.anEarlyPieceOfALongSplitMayEqualASentLine`.
