# `queue set --dead-letter` silently reset `maxReceiveCount`

**Fixed.**

**Found by** an independent tester of clients: 50 became 5, so jobs were given up early.

**Cause.** `set` shares its options with `create`, and wrote a whole new policy with the default.

**Fix.** Without `--max-receives` it keeps the queue's own number. No other option writes an attribute that holds two settings.

**Test.** `QueueCommandTest`. It failed before.

**Cost.** `set` reads the queue's attributes first.
