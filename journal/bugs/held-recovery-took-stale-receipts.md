# A recovered shard acknowledged stale receipts while it waited for another

**Fixed.**

**Found by** an independent test of accepted losses. Five messages had moved to a dead-letter queue whose shard was down when their source's loss was accepted. All five deletes with the old receipts got 200, and all five messages were later received from the dead-letter queue. 0.3.0 does the same.

**Cause.** [The wait for silent shards](loss-beside-an-outage.md) held the calls that show messages. We had taken a delete for harmless. But the survivor still has the lease that the lost move had ended, so it cannot judge a receipt.

**Fix.** Deletes and changes of visibility wait like receives.

**Cost.** They get 503 while the shard waits, so a job whose timeout ends meanwhile can run again.

**Test.** `LossBesideAnOutageTest.sourceAcceptsNoReceiptOfAMessageThatMayHaveLeftIt`, which failed before.
