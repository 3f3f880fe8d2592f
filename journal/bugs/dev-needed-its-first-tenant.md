# `tideq dev` exited once its first tenant's key was revoked

**Fixed.**

**Found by** an independent tester of the operator's tools, as a lead. Started again over its folder, `dev` stopped all nodes and exited with `InvalidClientTokenId`.

**Cause.** Each start sent a test message as the first tenant. By then that tenant is the user's: a suspension, a quota or a full disk would have ended `dev` in the same way, and with it the means to undo them.

**Fix.** Only the start that creates the tenant sends the message. Later ones wait until every node is ready.

**Test.** `CommandLineTest.devStartsAgainWhateverHasBecomeOfItsFirstTenant`. It failed before.

**Cost.** On a later start, `ready` no longer means that a message has been carried.
