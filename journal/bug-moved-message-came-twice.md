# After a long lag and an accepted loss, a moved message came twice

**Open,** and not yet traced. It is a wrong answer, so it comes before any other work.

**To see it,** check out `77e87846` and run `bin/simulate --seed 3000032`: "a message that was moved comes once: 2 in moves-2". That commit's product is the same as the next one's. It was 1 seed of 300.

**What is known.** The survivor's stream was starved for 297 s while messages were moved among three queues, and its state store kept up. Two seconds after the recovery all nodes were restarted on copies of their disks.
The lag is close to the five minutes after which finished records are retired, so a retired record is the first suspect. [The tester of the recovery](breaking-the-recovery.md#not-reached) had the same suspicion from reading.

**Why the tree lacks it.** That commit mends [a fault of the simulated client](tests-changed-after-failing.md#a-client-that-kept-drawing-the-cut-off-node), which changes the seeds' draws. The client is as it was until this bug is fixed.
So seed 3001283 still fails for the client's fault. Put the mend back with the fix, and keep both seeds.
