# A cut's last deletes: wait, or undo

**Decision.** A cut undoes the deletes that began while it was being taken, and those jobs run again after a restore. No call waits. The other design is [kept as a patch](holding-deletes.patch).

## The problem

[A cut could have a job's delete, and lack the send before it.](bugs/cut-lost-a-relayed-job.md) Clients carry no bit, so some node must either wait or take something back. Passing the cut at a node's first delete does not help: it may pass only once all are ready, and no node can know that at the same instant as the others.

Both designs use one window. No node is past the cut until all are *ready*. So a delete that began before its node was ready began before anything was frozen, and only those between *ready* and *past* are in doubt.

| | Hold them up | Undo them |
|---|---|---|
| How | They wait in the engine until the node is past. After 0.5 s the cut is given up. | The leader notes each lease, spares the queue's bodies, and writes the leases back into the rows that it uploads. |
| Also covers | Purges, and removals by ID | |
| Who pays | Every delete in the window, at every cut | The jobs of one window, at a restore |

## What was measured

Both were built. In the simulator one worker hands a job to and fro between two cells, through 200 cuts. Half of the orders to pass are held for up to 1.2 s there, so the windows are far longer than real ones. Each row is one run.

| | Cuts that lost the job | Cuts that had it more than once | Deletes over 10 ms | Slowest delete | Simulated time |
|---|--:|--:|--:|--:|--:|
| Neither | 5 | 34 | 0 | 1 ms | 446 s |
| Hold up | 0 | 65 | 160 | 501 ms | 544 s |
| Undo, as a prototype | 0 | 94 | 0 | 1 ms | 459 s |

Holding up took longer since it gave cuts up.

## The wrong guess

I chose holding up first: it is half the code, it covers purges, and a cut stays a state that the cluster really had. I took its window for one round trip. But it is the round trip of the *slowest* node, so one late node stalls the deletes of every shard.
10 of 120 seeds then broke the bounds on stalls, with deletes of 146 to 753 ms where 100 to 600 are allowed. A limit of 40 ms might have kept those, but a loaded cluster would then give up most of its cuts. That is an argument, and was not run.

The first run of the prototype lost 3 jobs. It had undone nothing, since the state store's `save` skips a store that no log entry has touched. The final code edits a copy of the saved row instead.

## What undoing needs

- The next cut must store those rows again, even if the shard has written nothing since.
- A leader that noted deletes, and then did not freeze the group, gives the cut up. Its successor would not know them.
- The notes are charged to the backup's share of the heap. If that is spent, the cut is given up.
- The simulator's check had to change. It demanded every delete that was answered before the first freeze, and now demands those from before the order to be ready. That is still later than the time by which a cut is named. In return it demands every send that preceded one of the cut's deletes.

## Left

- A purge, a removal by ID and a queue's deletion are not undone. One that follows a send within the window can be in a cut that lacks the send. `restore-queue --before-purge` brings back what the first and the last took.
- A frame that is left over from an earlier cut can take a ready node past before all are ready. The cut is given up only if such a node is then heard by one that is not ready. This was found by reading.

## Undoing revived jobs for `--before-purge`

A tester (a model) found that a delete and then a purge, both within a cut's window, made `restore-queue --before-purge` bring the finished job back: in 4 of 30 queues, beside two nodes that paused in turn. The cut had the lease again, under the purge's floor, which reads as "the purge took it".
A delete is now left as it is if a purge that the cut lists covers it. A restored site has that message closed either way. `RelayedJobTest.aJobThatWasDeletedJustBeforeAPurgeIsNotAmongWhatThatTook` shows it.
