# The example worker waited on a hung node for longer than its lease

**Fixed** in the example. A node cannot fix it for other clients.

**Found by** the project's own [trial with a hung node](../a-hung-node-behind-a-load-balancer.md), and by an independent reader of the manual, who saw that the example ignored the manual's advice.

**Cause.** The worker kept boto3's timeout of 60 s, beside a lease of 30. A delete on a node that hangs was retried only after the job had gone to another worker.

**Fix.** It has one client for polls, and one that waits 12 s for all other calls.

**What no node can do.** A shard cannot tell a worker whose delete lies in a stopped process from a worker that has died. The second needs its lease to end. The late delete is refused, so the worker learns of it.

**Test.** `ExamplesTest.theWorkerRetriesADeleteThatHangsBeforeItsLeaseEnds`. Before, the retry came after 60 s.

**Cost.** None.
