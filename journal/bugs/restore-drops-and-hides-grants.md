# A restore drops a living partner's grant, and its table can hide that

**Open.** No fix was tried, and no test shows either case yet. An independent test of [the screening of grants](../what-a-restore-shares.md) found both on real processes. 0.3.0 has neither.

**The grant.** A queue's policy had `ArnEquals aws:SourceArn` with the topics of two partners, and one was removed before the backup. After the restore the other's publishes got 200 and reached no queue, in 3 of 3 runs.
`Policy.withoutGrantsTo` drops a statement with a condition whole. Taking values out of a positive condition cannot widen it, so that would be safe.

**The table.** With 62 tenants, its 50 rows all said that a tenant is suspended. The remarks on grants come after those, and were cut off.
