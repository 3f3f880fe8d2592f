# A rotation of the admin key failed each time behind a balancer

**Fixed.**

**Found by** an independent test of [the fix before](rotation-kept-the-old-admin-key.md), on real processes.

**How it showed.** A round-robin balancer still used a cut-off node. Each run of `admin-key rotate` made as many calls as the last, so its last step met that node every time, and the old key stayed valid.

**Cause.** Neither step was retried, though both are safe to repeat.

**Fix.** Each is retried under its invocation ID for 25 s. Every retry of `BlockingClient.insist` dials again, since a balancer of connections would give it the same node.
The command still exits with 1, and names the node that could not confirm.

**Test.** `AdminKeyChoiceTest.aRotationGetsPastACutOffNodeThatABalancerGaveItsConnection`.

**Cost.** With no majority anywhere, the command fails after about 30 s, not 10.
