# A node with a wrong clock gave a final 403 to the retry of a stored send

**Fixed.**

**Found by** a tester (a model), on 0.4.0. One node's clock was 20 minutes ahead, and it stayed ready. boto3's retry of a stored send reached it, and raised `SignatureDoesNotMatch`, which an app takes for "nothing was stored".

**Cause.** The signature's age was judged by the node's own clock.

**Fix.** It is judged by [the date that most nodes have](../one-date-for-all-nodes.md). While a node cannot confirm that date, as when it hears only one peer that disagrees, an expired signature gets 503.

Putting every expired retry in doubt was the smaller change. But the node would still have refused first attempts, and SDKs set their own clocks by such an answer.

**Tests.** `SignatureTest.aNodeWhoseClockJumpsServesByItsPeers` and `aNodeWhoseDateNobodyConfirmsCallsNoSignatureExpired`, and `WallClocksTest`.

**Cost.** A client whose own clock is wrong gets 503 for 403 from a node that is cut off, or whose clocks are split.
