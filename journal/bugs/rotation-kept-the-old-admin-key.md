# A rotation expired the new admin key, and kept the old one

**Fixed.** No release had it.

**Found by** an independent test of keys. Through a balancer, with one node cut off, `admin-key rotate --grace-seconds 0` succeeded. The old key then worked for good, and the new one was refused.

**Cause.** `ExpireOtherAdminKeys` spares the key that signs it. The cut-off node answered the new key's probe with 503, so the command [fell back on the earlier key](rotated-admin-key-barred-recovery.md).

**Fix.** That call is always signed with the newest key.

**Cost.** If it reaches a node that cannot learn of that key, the call fails, and [is retried](rotation-met-a-cut-off-node.md).

**Test.** `AdminKeyChoiceTest.aRotationFailsRatherThanSpareTheEarlierKey` failed before.
