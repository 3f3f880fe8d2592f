# `tideq peek` called a queue of 5,000 messages empty

**Fixed.**

**Found by** an independent tester of clients, in 10 of 10 peeks while workers drained a backlog.

**Cause.** It listed the oldest 20, read each, and dropped those that had been deleted meanwhile. Workers take the oldest too.

**Fix.** Such a row stays, with the state `Gone`, so the output is empty only if the listing was. Paging on until 20 bodies had been read was weighed, but it could chase the workers for ever.

**Test.** `CommandLineTest.aQueueThatWorkersDrainIsNotCalledEmpty`. It failed before.

**Cost.** With `--json`, a row that is `Gone` has no `Body` or `Attributes`.
