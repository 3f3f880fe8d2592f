# `catalog restore` did not use the admin key that a survivor knew

**Fixed.**

**Found by** an independent test of the operator's tools. The only survivor of a loss had missed a rotation. `accept-loss` worked, and the next step, `catalog restore`, got `InvalidClientTokenId`.

**Cause.** It signed with the file's newest key, and did not ask `AdminKeyChoice`. Nor did `metrics-token` and `tenant top`.

**Fix.** All three ask it. `dev` and `bench`, which have no part in a recovery, still use the newest key.

**Test.** `AdminKeyChoiceTest.aRestoreUsesTheEarlierKey`.
