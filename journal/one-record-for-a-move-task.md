# One record for a move task

**Decision.** Only a queue's first part knows of its move tasks. It drives every part, itself included, by numbered steps, and records each start's request in log time.
[The manual](../docs/internals/moves.md#move-tasks) has the protocol.

## The problem

A wide task was a copy on every part. Gateways, the first part's leader and wall clocks kept the copies in step, which is a home-made atomic commit.
It was behind [half-started tasks](bugs/wide-move-task-half-started.md), [racing starts](bugs/racing-move-tasks.md), [a cancellation that overtook its start](bugs/cancel-overtook-start.md),
[late calls that ran a task again](bugs/old-task-reached-other-parts.md), [a burst](bugs/wide-move-task-burst.md) and [a task that never ended](bugs/wide-task-never-ended.md). Each fix added a rule.
The last, [keeping a task for its retries](bugs/retried-start-began-a-second-task.md), could not be made for wide queues without changing the others.
The copies bought parallelism, which a limit of 500 messages a second does not need.

## Options

Only the last was built. The others fell on paper.

- **Keep the copies, and hand out whole shares in turn.** It needs the least new code, and the old records stay valid. But a share that runs by itself must be cancelled by a call that can overtake its start, which is the old problem.
- **Cumulative allowances: "have moved 120 by now".** They need no numbers, and a repeat is harmless. But a part that is held up by a FIFO group leaves its allowance unused, and a late repeat spends it after the task was cancelled.
- **Steps numbered by term, and not committed.** It saves one of the first part's two writes a batch. A new leader then cannot know which parts have been given anything, so a cancellation needs them all.
- **Committed steps.** A cancellation needs only a part with an open step, and usually there is none.

## Choices within it

- **A step stays open until it moves something.** Otherwise a task that waits behind a FIFO lease would make three writes every 500 ms.
- **A part is asked before it gets a step.** A step that is opened for a dead shard holds up a cancellation until that is back, and each try holds up the other parts for 3 s.
- **The gateway measures the parts,** not the first part's leader. Its calls are held through a failover for 10 s, and a leader's for 3.
- **Count moves as they begin, and subtract.** The part reports those begun, less those under way and those that ended without arriving. Counting arrivals would add a write of the profile to each of the mover's batches.
- **A request is kept for 35 minutes, in a table of 2,048.** 256, the old bound, is one start in 8 s, and the fault tests make more. The table stays encoded on the heap: about 14 bytes a row, or 27 under a doubtful ID.
- **A doubtful ID matches within 315 s by either clock,** the log's or the client's. The log's survives a step of the clocks. The client's catches an attempt that a proxy held for longer. Matching for the whole 35 minutes would refuse every later run of a cloned program.
- **With nothing to move, a doubtful retry gets the earlier task.** Whether it is a new call then makes no difference to any message, and most retries come after a short task has emptied its queue.

## What failed

- **Asking a deleted queue for its requests.** The first version kept them in the dropped profile, with a call of its own to look. But the catalog names only a name's last eight queues and the newest of each shard, so a ninth deletion hid the record.
  Purges had the same need, and keep a record by name in the stream. A start now leaves one of those, at the cost of one more write. The call, its handler and the kept requests went.
- **Refusing wide starts until the upgrade is finalized.** It would have saved 45 lines of the gateway. But an old gateway's wide starts had to work anyway, and the test of rolling upgrades demands that no call fails.
- **A wrong guess.** We expected a task to stall while its leader is cut off from another part, and rewrote `CutOffRedriveTest` to say so. It failed: the steps go through a relay, and the task completes. The old assertions are back.

## Costs

- The code did not shrink. The last release's tasks must run beside the new ones, and that takes 390 lines, which can go with version 6.
- A batch takes two more writes, both on the first part, and a call.
- A task pauses while its first part's shard is down. Its other parts used to go on.
- The listed count lags by the batch that is on its way.

## Checked

On three real nodes that shared three cores, two runs of each build, in turns. A task's time in seconds, with messages of 4 KB:

| Task | Least | `b749a7e8` | Now |
|---|--:|--:|--:|
| 3,000 at 500 a second, one part | 6 | 6.2, 6.1 | 6.0, 6.1 |
| The same on 64 parts | 6 | 6.4, 6.5 | 6.1, 6.1 |
| 200 at 25 a second, one part | 8 | 8.3, 8.2 | 8.0, 8.1 |
| The same on 64 parts | 8 | 9.1, 9.1 | 8.0, 8.1 |

- **An upgrade.** Thirteen tasks, narrow, FIFO and wide, were ended, cancelled or running on `b749a7e8`, or began beside it. Its nodes were killed and replaced in turn, one went back, and eight tasks still ran at finalizing.
  Each kept its listing, moved its old messages once and no newer one, and knew its retry.
- **That run found a fault of the new code.** A start beside an active wide task got 503, not 400. The gateway took any answered write on a wide queue for a partial effect, and the old code had refused before it wrote. `Effects.mayHaveActed` now reads the answer.
- **Retries** after twelve other tasks, and after one and ten re-creations of the queue, moved nothing. On `b749a7e8` they moved 3, 10 and 10 of 10 newer messages.
- **Six faults were planted.** The tests caught five. The sixth, a failed part that hides a cancellation, got a test of its own.
