# A topic's owner was charged for what the cluster chose to keep

**Fixed.** Independent tests of the operator's tools and of quotas each found one case.

| How it showed | Cause |
|---|---|
| With one node down, a tenant whose queues were empty got `OverLimit`. 0.3.0 has this. | A topic keeps delivered messages for up to five minutes while a replica of their queue is away. |
| An operator suspended a subscriber, and the topic's owner got `OverLimit`. | Copies [wait for a suspended tenant](suspended-queue-took-copies.md), and a topic keeps all from the oldest that waits. |

In both, the quota counted every byte that the topic held.

**Fix.** It counts the messages from the oldest that waits for a tenant in good standing or a full one (`Fanout.chargedBytes`).
`HeldBytes` adds up whichever side of that message has at most 10,000. If neither has, it shares the bytes out by number, since an exact sum would need a walk of the backlog at every new leader.
At first it always went by number. A second test then had 600 tiny messages charged for 30 MB of excused ones.

**Rejected.** Excusing what waits for a full tenant too: two tenants could then store without limit. The owner can end that wait by unsubscribing the queue. Only an operator can suspend, and a disk that fills still refuses its largest holders first.

**Tests.** `TopicTest.whatIsDeliveredIsNotChargedWhileAReplicaIsAway` and `whatWaitsForASuspendedTenantIsNotChargedButWhatWaitsForAnotherQueueIs` failed before.
