# After a widening, a receive that followed its own retry could claim a job

**Fixed in part.**

**Found by** a tester (a model). 0.4.0 has it too. A receive's first attempt was held up until its retry had been served and the queue widened. It should get 503, but 2 to 4 of 600 claimed a job for nobody, with no fault. So did 24 of 600 while the former part's leader was paused. Such a job stays hidden for its timeout, and spends a delivery.

**Cause.** Only a former part knows of the retry. `WideReceive` asked none that was *silent*, and went on without an answer. But a shard is also silent to a loop that has never called it.

**Fix.** It leaves out only parts that have stalled. `WideQueueTest.aLateReceiveIsRefusedThoughThisLoopHasNeverAskedTheFormerPart` failed without that.

**Open.** Beside a former part that is down, a receive still goes on, or that part would keep all the others' messages from workers for 315 s. `aLateReceiveIsRefusedThoughTheFormerPartIsDown` shows it.
To try: a node that has [the part's filter](../filter-of-former-keys.md) could give 503 to the one receive in a hundred that it may contain. Its copy lapses 10 s into an outage, so that covers a failover and no more.

**Cost.** A loop's first receives after a widening may wait for one search for a leader.
