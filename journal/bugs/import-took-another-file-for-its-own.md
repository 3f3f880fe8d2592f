# An import exited with 0, and left lines out

**Fixed.**

**Found by** an independent test of import and export. Monday's file had a refused line, which was taken out. Tuesday's file took its name, and its 30 lines that equalled Monday's were never sent.

**Cause.** After a refusal the progress listed the stored lines of the chunk by their text alone. Nothing tied that list to the file, and a rerun with nothing left to send saved nothing newer.

**Fix.** Each sent line is noted with its number. A rerun demands all of them, in order and no further down, and a finished chunk always goes into the checksum. Saving at the end would alone have mended the case as found, but not one where Monday's import is never run again.
The search for the same mistake found that two lines with one `MessageId` and body were one message, whatever their groups and attributes. Those count now. And attributes given as a list were dropped in silence, and are refused now.

**Test.** `FileImportTest.theNextFileOfANameIsNotTakenForOneThatHadARefusedLine`, which fails on 0.3.0.

**Cost.** A line that is added above those sent makes it another file, [unless it takes a refused line's place](transfer-notes-trusted-too-far.md).
