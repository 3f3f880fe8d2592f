# A small call writes a large audit line

**Open.**

**Found by** an independent tester of tenants' isolation: 56 calls wrote 42 MB.

**Cause.** Policies and lists are logged up to 8,192 characters, before and after the action, and before they are checked. An unprintable character takes six bytes. No budget covers the log.

**Fix.** None was tried. A shorter cut would let a grant hide behind padding, so it needs a budget of bytes for each tenant. A rate quota bounds it meanwhile.

**Test.** `TenantAdminTest.aRefusedCallWritesNoMoreThanTwiceItsSizeToTheAuditLog`, which is expected to fail.
