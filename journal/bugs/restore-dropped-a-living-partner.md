# A restore dropped a living partner's grant

**Fixed.**

**Found by** an independent test of restores, on real processes.

**How it showed.** One statement named two partners, and one was removed before the backup. `--keep-grants` dropped both, and said that another tenant had taken the ID.

**Cause.** A statement went whole if any of its accounts was barred.

**Fix.** A statement that names only accounts loses just the barred ones, and the remark gives both possible reasons.

**Test.** `RestoredGrantsTest.aPartnerKeepsAGrantThatAlsoNamesARemovedTenant`.

**Cost.** A statement that names its accounts in a condition still goes whole.
