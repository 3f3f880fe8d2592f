# A FIFO queue does not apply its dedup window to a topic's copies

**A difference from AWS, kept on purpose.** Two promises meet here, and only one can hold.

**Found by** an independent test of clients. It published `order-1` to a FIFO topic, and sent the same dedup ID to the subscribed queue, or through a second topic. The worker got both. AWS hands the ID on, so its queue would drop the second.

**Cause.** A topic deduplicates its publishes, and a queue its sends. A copy is known by its number, and passes the queue's table by.

**Two histories.** A queue gets `order-1` from the topic `created`, and then from `shipped`. Either an app sent one event by two ways, or these are two events that are both named after their order. With content-based IDs, equal bodies do the same. The queue sees the same in both.

**Why both are stored.**

- To drop the second loses an acknowledged publish in the second history. 0.3.0 promises each subscriber its copy, and programs may rely on that.
- A topic can be another tenant's. Its publisher could then suppress the queue owner's own sends, by guessing their IDs.
- No resend is involved: a publish and a send have different message IDs, so neither could be answered with the other's.

**Test.** `TopicsTest.aTopicsDedupIdSuppressesNoSendToItsSubscriber` replaces a known-bug test that demanded the drop.
