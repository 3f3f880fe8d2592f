# Audit lines hid a topic's grants, and did not tell a restore from its rehearsal

**Fixed.** 0.3.0 had only the second.

**Found by** an independent test of the operator's tools.

**How it showed.** Of a topic's policy for 15 partners, the log named two. The lines of `catalog restore --keep-grants` equalled those of `--dry-run`.

**Cause.** The fix for long parameters cut every text to 2 KiB before the log saw it, and what was left was no document. The restore's two parameters were not on the list of those that are written.

**Fix.** The log reads as much as a policy can hold, and writes `rehearse` and `keepGrantsOf`. A test of that fix found that with `--founding` only a third, `barActive`, tells whether grants are kept, so it is written too. What a restore created is still told only by the command's own table.

**Tests.** In `AuditLogTest`, `aTopicsLongPolicyIsRecordedWhole` and `aRestoreSaysWhetherItIsRehearsedAndWhoseGrantsItKeeps`. The second fails with the three parameters taken off the list.
