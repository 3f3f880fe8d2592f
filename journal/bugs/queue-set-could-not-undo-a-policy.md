# `queue set` could not remove a policy that denies everything

**Fixed.**

**Found by** earlier testing: 0.3.0 listed it as a known issue.

**Cause.** A node always lets an owner change the policy alone. But the command first asked for the queue's URL and attributes, which the policy denied. For the same reason, setting such a policy was reported as a failure, after it had been made.

**Fix.** It reads the attributes only for a change that depends on them. Any command whose look-up of a URL is denied goes on with the bare name. A change that was made exits with 0, even if the queue cannot then be shown.

**Test.** `QueueCommandTest.aPolicyThatDeniesEverythingIsSetAndTakenAwayAgain`, which failed before.

**Cost.** None.
