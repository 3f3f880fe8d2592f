# `AddPermission` answered 500 after a deeply nested policy

**Fixed.**

**Found by** an independent tester of tenants' isolation, with a fuzzer.

**Cause.** Nothing read `Sid`, `Id` or `Version`, so they could hold 498 nested arrays. `AddPermission` added a level, which the JSON writer refused.

**Fix.** An array or an object there is refused with 400, when a policy is set and when one that is already stored gets a statement. A stored one still grants what it did.
A new policy now also has the version `2008-10-17`, as in the answers recorded from AWS.

**Test.** `PolicyTest`. Both of its tests failed before.

**Cost.** None.
