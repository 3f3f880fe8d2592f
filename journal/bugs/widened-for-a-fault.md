# A queue was widened for a fault that had passed

**Fixed** before any release had it.

**Found by** a tester (a model), from reading, and shown in the simulator. A node was away for 45 s, and a busy queue's leader was saturated only meanwhile. As the node returned, the queue went from one part to six, for good.

**Cause.** To let a queue saturate its leaders only now and then, its time was counted also while nothing may be widened. Once that time had lasted, any survey could widen it.

**Fix.** Saturation counts only while the queue could be widened, and the survey that widens it must see some. A lead that is being handed over still ends no wait.

**Test.** `AutoWideningTest.aLeaderThatIsSaturatedOnlyWhileANodeIsAwayLeavesItNarrow`, which failed without the fix.
