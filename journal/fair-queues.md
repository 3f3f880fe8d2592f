# Fair queues

**Decision.** The stream keeps counts of a subject's messages by group, in blocks of three sizes. The leader gives each noisy group a cursor, and serves the quiet ones oldest first in every other turn.

## The problem

In a trial of 0.2.0, a quiet customer's message came 5,001st. It should come in the next few receives, behind ten million, in bounded memory, and straight after a failover.

## Options

Only the last was built. The others' costs are estimates.

| Option | Why not |
|---|---|
| Scan the tags ahead, as a FIFO queue does | Ten million tags are 156,000 pages: a second or two of unfair receives after each failover or restart. |
| An index row for each group and page, and a round robin over groups by seeking | With a group for each message it writes and deletes a row for each, and delivers in the order of hashes, so every body is a random read. Each lap would also walk the tombstones of all groups that have come and gone. |
| Mark a message as urgent when it is sent, if its group has sent little lately | A customer that sends a thousand behind the ten million gets its first few early, and the rest last. |
| Sets of groups for each block, never updated | A block stays "mixed" after its one quiet message is gone. With one such message in a thousand, a new leader reads everything again. |
| **Counts for each block, lowered at release** | Chosen. It needs only point reads, and a row deletes itself at zero. A block lists 256 groups, and counts the rest together, which only makes a search read its tags. |

## Who is noisy

SQS goes by a group's share of the messages in flight. One worker that takes a message at a time never has 30 in flight, and would get no fairness. So a group is noisy here if it comes up
twice among the last 128. That is eager, and a false alarm is cheap: the lane ends when it finds nothing.

Quiet groups get every other turn, and not all. With strict priority, a group that happened to send two neighbours would starve behind a flood of groups that each send one.

## What needed care

- A receive whose gateway has no room for a large message picks it, gives it up and asks again. With plain turns the quiet side would get every first pick, and never a delivery. So a message that is given up goes first.
- A new leader's quiet cursor starts at the newest message that has been received, and a second one covers what lies before. One cursor from the start would first have to step over all quiet messages in flight.
- The first build did not write the counts at a checkpoint. Every unit test passed, and 51 of 60 simulated clusters failed.

## What it costs

Microseconds of all three nodes' CPU for a message, alternately on one cluster. The generator was patched to draw groups from 3,000, by Zipf's law.
The disk was saturated by other work, so rates varied threefold, and only large differences mean anything.

| Work | No groups | Groups |
|---|--:|--:|
| The main job on 1,000 queues that keep up | 207, 208, 173, 223, 171, 198 | 257, 185, 177, 201, 165, 227 |
| Filling one queue with 400,000 messages of 512 bytes | 55, 55 | 55, 47 |
| Draining it | 88, 84 | 153, 147 |

The drain was not profiled. It works at up to 130 places in the backlog at once, where a plain one works at one.

## An independent check

In [the recorded fault runs](topics.md#an-independent-check), a fair queue with some 400 groups lost and repeated none of 13,453 acknowledged messages. The page's example works as written.
Behind three noisy groups of 2,000 each, a quiet message came in the 12th receive of one message, the next in the 2nd, and one more in the 2nd after all nodes were killed.
