# An import refused its file after an editor had saved it

**Fixed.** The progress of an import that 0.3.0 began is now refused outright, with the advice to finish it with that release.

**Found by** an independent test of transfers. A new line took the place of a blank last one, or an editor added a byte order mark. The import called it another file, and advised sending every line again.

**Cause.** The checksum covered blank lines behind the last message. The mark was in the checksum and in the first line's dedup ID.

**Fix.** The progress ends at the last message, and the mark is skipped. An import that 0.3.0 began keeps the mark, since its saved checksum has it.

**Tests.** In `FileImportTest`, `aLineMayBeAddedInThePlaceOfABlankLastOne` and `anEditorMaySaveAMendedFileWithAByteOrderMark`.

**What was left,** as an independent test of the fix found. 0.3.0's saved count and checksum include trailing blank lines and the mark, so its progress still refuses both edits. Nothing is sent, and the file is taken once the blank line or the mark is as it was.
No fix was tried. It would have to guess which bytes the checksum had covered, and a wrong guess skips lines. `FileImportTest.progressInAnOlderFormIsRefusedWithARemedyAndNothingIsSent` has the refusal.
