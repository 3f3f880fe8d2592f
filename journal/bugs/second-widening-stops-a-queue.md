# A second widening can stop a queue wholly

**Open.** No fix was tried. In 0.3.0, any change of a wide queue does this.

**Found by** an independent test of wide queues. It widened a queue twice within minutes, and killed the first part's shard amid the second. On 5 of 8 queues the settled parts refused every call too.

**Cause.** Added parts wait for the first one until their widening is in force. An entry has one bit for that, so `PartGates` holds back all parts past the least former width. It would need the width that was last in force.

**Test.** `PartDownTest.partsOfASettledWideningServeIfTheFirstFailsAmidTheNext` is expected to fail.
