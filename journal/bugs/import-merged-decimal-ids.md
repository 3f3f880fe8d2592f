# An import took lines with decimal IDs for one

**Fixed.**

**What showed.** An import of 22 lines with equal bodies exited with 0, and stored 2. Their `MessageId`s were unquoted times in nanoseconds, and `7.1` and `7.10`.

**Cause.** The ID was read as a double, and the dedup ID made from that.

**Fix.** The line is refused, with the advice to quote the ID, as for a decimal attribute. The check runs before a line is matched with the progress: a line that only seems sent would otherwise pass unchecked.
Reading the digits as written would be kinder, but would rename the lines of an import that an earlier release had begun.

**Cost.** Such a half-done import must be begun anew, which repeats its lines.

**Test.** `FileImportTest.messageIdsThatAreEqualOnlyAsNumbersAreRefusedUntilQuoted`.
