# `accept-loss` could keep another replica than it had shown

**Fixed.**

**Found by** an independent review of the fixes to `accept-loss`, by reading. We then showed it on simulated nodes.

**Cause.** The preview and the acceptance each chose for themselves. A whole replica that was named as gone, and was up for the preview alone, was shown as kept. The acceptance then went on from an empty one.

**Fix.** The preview marks each replica with the end of its log. The command passes the marks of the kept ones back, and any other choice is refused.

**Test.** `LossTest.lossIsNotAcceptedOnAnotherReplicaThanThePreviewHasShown`, which fails without the check.

**Cost.** None. A program that passes no marks is not checked, as before.
