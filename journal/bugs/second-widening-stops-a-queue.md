# A second widening could stop a queue wholly

**Fixed** from version 8. In 0.3.0, any change of a wide queue does this.

**Found by** an independent test of wide queues. It widened a queue twice within minutes, and killed the first part's shard amid the second. On 5 of 8 queues the settled parts refused every call too.

**Cause.** Added parts wait for the first one until their widening is in force. An entry had one bit for that, so `PartGates` held back all parts past the least former width.

**Fix.** That byte now holds the width that was last settled, and only the parts past it wait. It stays 0, which holds back the most, if a loss has replaced one of those parts.

**Tests.** `PartDownTest.partsOfASettledWideningServeIfTheFirstFailsAmidTheNext` failed before. `andTheyDoubleNoSendOfAnyWidth` repeats sends across both widenings.
On five real nodes, where about 20 of a queue's 30 deletes should work, nine of 20 queues did 12 or fewer before. After, each did 17 or more.
