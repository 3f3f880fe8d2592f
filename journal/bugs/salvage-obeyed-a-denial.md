# `salvage` could not read a queue whose policy denied its owner

**Fixed.**

**Found by** an independent test, on copies of three real nodes. One queue had been paused with a `Deny` of `sqs:ReceiveMessage`.

The command reads with a key of the queue's tenant, and a `Deny` binds the owner too. It said `INCOMPLETE` and exited with 1, so it hid nothing. But the policy is in the copy, which nobody may start, so no second run could get those messages.

**The fix.** It removes a policy that has a `Deny`, in its scratch copy, just before it reads that queue. That is after the topics have handed on their messages, which may need the policy's grants, and after `catalog.backup` is written, which so keeps the policy.

Two mistakes also got poor messages. The folder that holds the copies, given in their place, got the advice to create a cluster. A file as `--to` got only its own path.

**What held in the same test.** A wide queue, FIFO order with messages in flight, dead letters and a redrive under way, topics that waited for a suspended tenant, a tenant that was being removed, a cluster grown from one node, and an admin key rotated since the copy. A missing master key was named, and a second run with the key got the rest. The cluster's backup was left as it was.

**Left.** With the file of another cluster, the command waits five minutes before it fails: a node with no majority cannot tell a wrong key from one that it has not heard of.

**Test.** `SalvageTest`, whose dead-letter queue now denies every action.
