# The resend of a stored message was refused

**Fixed.**

**Found by** an independent reviewer of the promises, at the `stored-mb` quota, and by a tester of the cluster, after `MaximumMessageSize` was lowered. The 4xx told the sender that its message was not stored.

**Cause.** The gateway refused before any shard had looked at the key. The shard's own refusals, for disk and memory, already came after the key.

**Fix.** A message that has a dedup ID, or may be its SDK's repeat, is now looked for in every part that could hold it, and is refused only if it is not found.
A lost right or a revoked key is still refused at once: such a caller may learn nothing of the queue.

**Test.** Two in `ResendTest`, which failed before.

**Cost.** Such a refusal takes a small entry in the shard's log, and a check of the route. A full tenant's batch can now succeed in part.
