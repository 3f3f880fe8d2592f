# After a loss, expired dedup IDs are live again and drop new sends

**Fixed** from version 9, by [two ages for a dedup ID](../two-ages-for-a-dedup-id.md). A restart or a lost majority of over five minutes did the same.

**Found by** an independent test of recent fixes, on real processes.

**How it showed.** A message was sent, received and deleted. One replica went down, and the shard served for 340 s. The other two then lost their disks. After `accept-loss`, a new message under the same dedup ID got 200 with the old message's ID, and was never delivered. That was 367 s after the first send, in standard and FIFO queues. Without the loss it was delivered.

**Cause.** Log time goes on from the survivor's, which stood still while it was away. So `SendKeys.admit` still finds the IDs of its last five minutes.

**What we thought of first.** The accepted loss could advance the IDs' age by the time that the survivor was away, behind the version's gate. That needs a measure of the absence which a wrong clock cannot inflate. Expiring all IDs at the loss would double the retries of sends from just before it.

**Test.** `ExpiredDedupIdTest.idIsRefusedUntilItIsSurelyFreeIfOnlyTheAbsentNodeSurvives`. The case beside it, with no loss, passes. A survivor that stayed up, and only missed its groups' messages, did not show it in the simulator; why was not traced.
