# A late send or purge reached the name's next queue

**Fixed.**

**Found by** an independent tester who checked a record of clients' requests. A first attempt waited 3 s in a paused node. Its retry was answered, and the queue was deleted and created again.
The send then delivered a finished job in the new queue. The purge emptied the new queue, if its client's clock was 10 s fast. With a slow clock a new purge was refused.

**Cause.** A node kept a call from a new queue only if it had itself tried the old one. For purges it also compared the client's clock with a node's.

**Fix.** A node knows a call's arrival to within 2 s. So a name now stays free for 3 s after a deletion, and a call that is older than 3 s gets 503 from a queue whose name was deleted lately.
The signed time now serves only against a proxy's repeat, and must also precede that of the deleting request, so one client's error cancels out.

**What we dropped.** To compare the arrival with the creation itself would refuse every call of the new queue's first two seconds.

**Tests.** `RetriedPurgeTest.aCallThatHasWaitedInAPausedNodeDoesNotReachAQueueThatWasMadeAgain` and `aClientWithASlowClockCanPurgeAQueueThatItHasMadeAgain`,
and `RetriedChangeTest.aNameStaysFreeUntilEveryOlderCallCanBeToldByItsAge`. Each failed before.

**Cost.** Except [on a lone node](../a-retry-undoes-nothing.md#the-wait-at-a-re-creation), `CreateQueue` takes 3 s if the name was deleted in the last 30 minutes. In that time a call that is held up for 3 s before it finds its route must be retried.
A new purge is still refused for a moment if its client's clock is behind both the node's and that of the client that deleted the queue.
