# One model for all features of a queue

**Decision.** `QueueModelTest` runs whole simulated nodes beside a plain list for each queue, one call at a time, with the views' caps shrunk. It replaces a model that knew only FIFO queues.

## The problem

Independent tests of 0.3.0 found wrong answers that 100,000 simulator seeds had missed. Each needed two features, and often a restart or more messages than some cap.
The simulator's clients race, so its checks are bounds: it cannot say that an empty receive was wrong, or which messages a task should have moved.

## Choices

| Question | Taken | Not taken |
|---|---|---|
| Where | Whole nodes, since topics, widening and re-creation need the catalog | The engine's own fixture, which fakes it |
| Time | Eras of 200 s. Steps come early in one, and every deadline falls in its second half. | Exact deadlines: log time stops in an outage, and the model would have to copy that |
| Which message a receive gets, and when one moves | The cluster chooses, and the model says whether it may. An empty receive and a completed task must leave nothing. | Predicting it, which would copy the fair order |
| Caps | `ViewCaps`, passed down from `NodeSpec`. Three seeds in four draw each from 1 to 8. | A system property: seeds share a JVM |
| Followers and loaded views | The same calls, while the leader is down or after a power cut of all | Reading their views, which would skip what a new leader does |

## What it catches

Each fix was taken out by a patch in `planted-bugs/`. CI runs 40 seeds, 30 of them with shrunk caps. They take about 50 s of one busy core, much of it for warming up.

| Patch | Bug | Of 30 shrunk | Of 10 default |
|---|---|--:|--:|
| `records-crowd-out-the-oldest` | [A FIFO group was never delivered again](bugs/fifo-group-never-delivered.md) | 25 | 2 |
| `delay-holds-every-group` | [One delay held back every group](bugs/fifo-delay-held-every-group.md) | 20 | 8 |
| `task-keeps-only-a-count` | [A task took the wrong messages](bugs/task-took-hidden-messages.md) | 17 | 6 |
| `failed-redrive-ends-delay` | [A failed redrive ended a delay](bugs/failed-redrive-ended-a-delay.md) | 24 | 8 |
| `new-lease-erases-the-old` | [A task took what had been in flight](bugs/task-took-what-was-in-flight.md) | 6 | 0 |

In its first 1,040 seeds it found one new bug, twice: [a FIFO task took hidden messages behind its own](bugs/task-took-a-groups-tail.md).

## What the model got wrong

It took a dead letter for gone as soon as a receive had passed it, and so demanded the next of its group. While the target elects a leader, the letter is still in flight. The model now waits for such moves after an empty receive.

## What it leaves out

Calls that race, the gateway, retention, accepted losses, earlier versions, and whether the fair order is fair. The simulator and the acceptance tests have those.
