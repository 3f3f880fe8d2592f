# A node that lacks a master key refuses calls for good, and raises no alert

**Open.** No fix was tried.

**Found by** a tester (a model), on unchanged processes of 0.4.0.

**How it shows.** Two nodes of six started without a new key. 1,951 of about 9,100 sends got a final 400, the balancer kept both, and no alert was pending.

**Cause.** `KmsNotFound` counts as the client's fault, and neither readiness nor any gauge knows of a missing key.

**A fix to try.** Answer 503, have the balancer spare the node, and add an alert. The manual gives the present error, so programs may rely on it.

**Test.** `EncryptedQueueTest.aSendThatAnotherNodeCouldEncryptMayBeRetried`, expected to fail.
