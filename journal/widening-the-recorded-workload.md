# Holding every promise to a recorded run

**Decision.** One recorded workload exercises the promises together, so that each meets every fault, also on separate machines.

## The problem

We listed the manual's promises afresh and compared them with what `bin/faults record` did. These had never met a fault on real
processes: wide queues and widening, FIFO dead letters and purges, move tasks, re-created queues, settings, grants, keys, message
attributes, order within a FIFO batch, and drains. Dedup is promised for five minutes, but resends came within 3 s unless an outage
held them. And on separate machines nothing checked that a cut-off node stays silent.

## Choices

| Question | Chosen | Instead of (reasoned about only) |
|---|---|---|
| Where the new traffic goes | On top of the old queues and rates, in the one workload | A scenario each. Those would not run on separate machines, nor meet every fault. |
| A queue's deletion | A purge, after which "no such queue" is allowed and success is not, until the creation | A new queue in the history for each life. A call names a queue, so its client cannot tell which life it met. |
| Move tasks | A chain of three queues. A message that surely left the first must be deleted in the second or received in the third. | Moving back to the source. One key would then have several lives in a queue, and counts could not tell them apart. |
| Settings, grants, keys | Facts that are made once and ended once, each under a fresh name | One register, rewritten. A single unanswered write would excuse its value for ever. |
| Faults that the recorder cannot see | The operator states them afterwards: `check --isolated` | Inferring them from `Status`, which would let the product mark its own work. |

## What it found

No promise was broken, in eight recordings on separate machines and six runs of `random` of 4 to 6 minutes on one. Three other things came up.

- **A wrong key took 2 s to be refused, for ever, on an idle node.** Such refusals are held while a loop limits its calls, and only a
  well-signed call could end the limit. The last step of a run tries its revoked keys, and was still at it after four minutes. A refusal now ends
  the limiter's round too.
- **The rig's partitions leaked.** When links between nodes became two-way, its proxies still passed all that the dialled node
  sent. Seed 1 of `random` reported 2,041 answers without a majority. Cuts and delays now belong to a direction, whoever dialled,
  and the seed passes unchanged. A one-way cut now also stops new handshakes, as it does on a real network.
- **A rule of ours that was wrong: no receive is empty while a message waits for its first delivery.** It tripped 14 times in
  four recordings of about 780,000 receives, in five bursts of under half a second, and twice in a local run, within 0.3 s of a
  kill. A receive reserves messages before it reads their bodies and claims them, and others pass them by. If the read or the claim
  then fails, nobody got them. We read that from the code, and did not trace each case. Neither SQS nor the manual promises
  otherwise, and closing the gap would make empty receives wait for other calls' writes. The rule went, and the edge is documented.

## Whether the new rules can fail

Each bug against `random --small --seconds 40 --seed 6`, once. The last had a second run.

| Bug | Result |
|---|---|
| `planted-bugs/move-repeats.patch` | Caught: `REDRIVEN_ONCE` and others, though a stray signal cut the run short |
| A send does not look its key up at former widths | Caught: `ONE_ID_PER_SEND` and others |
| A purge takes only the first part | Caught: `GONE_STAYS_GONE` and others |
| A shard's engine serves old routes | Missed. Caught by 80 s of seed 5, during its partitions: `CHANGES_HOLD` and others |

## Checked once, and not in the workload

A throwaway script ran through ten kills, three of them of all nodes. On a standard, a wide and a FIFO queue, 300 messages went to
a dead-letter queue and back twice, by move tasks with no destination. Each arrived once, and the FIFO groups kept their order. A
60 s delay ended after 70 s, and a 60 s retention after 73 s. A `ReceiveRequestAttemptId` gave the same receipt throughout.

`record` also passed while two of three nodes were replaced in turn with `join --replaces`, with kills during the moves.

## A trap in the runs on separate machines

One run's last power cut came after the recording had ended, and the run passed. Its deletes per second showed no gap, which is how we
noticed. Look for each fault in that series before counting it.
