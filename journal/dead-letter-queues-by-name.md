# A dead-letter queue that is created again

**Decision.** A `RedrivePolicy` follows its target's name. A create points its sources at the new queue before it answers, and the catalog's leader mends any that raced it.

A source's shard knows its dead-letter queue as a subject, and subjects are never reused. So a queue that was deleted and created again got no
dead letters, although its sources' `RedrivePolicy` still named it. Infrastructure tools replace queues in just this way.

The first two options were only reasoned about.

- **The shard looks the name up at each move.** It puts the catalog on the data path, and a move must fix its target before it starts.
- **The gateway rewrites the sources after a create.** A crash in between leaves them wrong for good, and so does a policy that is set
  while its target is being replaced: the two writes touch different keys, so they never conflict.
- **Derive the fault from the catalog.** Settings carry the target's name. Each copy of the catalog keeps the set of sources whose subject is not
  the one that the name has now. A create mends its own sources before it answers, and the catalog's leader mends the rest. We chose this.

The salvage after an accepted loss had its own code for redirecting sources, which scanned every queue. It is the same fault, so that code is gone.
