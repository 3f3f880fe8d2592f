# An import refused its file after an editor had saved it

**Fixed.**

**Found by** an independent test of transfers. A new line took the place of a blank last one, or an editor added a byte order mark. The import called it another file, and advised sending every line again.

**Cause.** The checksum covered blank lines behind the last message. The mark was in the checksum and in the first line's dedup ID.

**Fix.** The progress ends at the last message, and the mark is skipped. An import that 0.3.0 began keeps the mark, since its saved checksum has it.

**Tests.** In `FileImportTest`, `aLineMayBeAddedInThePlaceOfABlankLastOne` and `anEditorMaySaveAMendedFileWithAByteOrderMark`.
