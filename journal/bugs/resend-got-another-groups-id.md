# After a change of scope, a resend got another message's ID

**Fixed.** Nothing was lost or doubled.

**Found by** an independent tester of the clients. Group a sent a dedup ID, the scope was changed to `queue`, and group b sent that ID. The resend of a then got the `MessageId` of b.

**Cause.** A send looks under both scopes' keys, and the later hit won. The look-up of a resend that a limit would refuse did the same.

**Fix.** In both, the group's key wins. If both are there, the other is another group's message.

**Test.** `DedupScopeTest.aResendKeepsItsIdThoughAnotherGroupHasUsedItsDedupIdInTheWiderScope` fails without it.

**Cost.** None.
