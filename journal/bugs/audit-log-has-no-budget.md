# A small call wrote a large audit line

**Fixed.**

**Found by** an independent tester of tenants' isolation: 56 calls wrote 42 MB.

**Cause.** Policies and lists were logged up to 8,192 characters, before and after the action, and before they were checked. An unprintable character takes six bytes. No budget covered the log.

**Fix.** `AuditBudget` gives each tenant 64 MB on each node, refilled at 16 KB a second. An action is charged for both lines before it starts, and is throttled if nothing is left, so no action goes unrecorded.
Keys without the right to manage have a budget of their own, or their denied calls could block a purge. An attribute that is no JSON document can grant nothing, and is cut at 300 characters.
A shorter cut for all would let a grant hide behind padding. The other line that a client can cause, for a failed call, was already limited to one a second.

**Tests.** `AuditBudgetTest` and `TenantAdminTest.aRefusedCallWritesNoMoreThanTwiceItsSizeToTheAuditLog`. They failed before.

**Cost.** After a burst of some 80,000 audited calls, a tenant gets about 20 a second from each node. Each of its two budgets can still add 1.4 GB a day, so the log must be rotated as before.
