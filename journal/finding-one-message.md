# Finding one message, and removing it by its ID

**Decision.** A search reads every body on the shard's leader, in pages of 0.2 s that leave nothing behind. A delete or redrive names the revision at which its caller saw the message free.

## The problem
`peek` read 20,000 messages in 42 s, two calls a message, which makes 35 minutes for a million. One message that had been sent straight to a dead-letter queue failed every redrive, and only a purge could remove it.

## Where to search
Only the chosen design was built. The others were ruled out on paper.

| Option | Verdict |
|---|---|
| An index of words or attributes | Every send would pay, and the index would show what encryption hides. |
| Fetch bodies in bulk, and test them at the gateway | The keys are there already. But gigabytes would cross the links that commits use. |
| A task with a record, like a redrive | It needs results stored, expired and carried through failovers. A page's token does all that with no state. |
| **Pass the criteria to the shard, with a matcher that the gateway lends it** | Chosen. The engine still knows nothing of payloads or keys. |

A loop's searches take turns at one batch, so ten of them take no more of the [background's share](background-work.md) than one does. The batch comes out of the memory for moves.

We reckoned on 3 ms for each MiB, or 12 s for a million messages of 4 KB. It took 15 s by text and 9 s by attribute. The difference is unescaping and scanning the JSON. Reading and testing do not overlap, and an attribute's test
still expands the body. Both were left, as the target was 30 s.

The JDK's `indexOf` is quadratic for a text such as `aaa…b`, and a body of a megabyte can be stored in 4 KB. So it only finds the first 16 bytes, Netty's Knuth-Morris-Pratt does the rest, and a task is measured in expanded bytes.

At first a page ended at 0.2 s even within a batch. On a disk that took 150 ms a read, that threw away three quarters of every second batch. Testing now has until 0.4 s.

## Why a removal needs a revision
With an ID alone, a call that is refused because a worker holds the message can have an earlier attempt still on its way. The lease lapses, the attempt arrives, and a refused call has deleted an order.
A dead letter can also come round a cycle under the same ID. Remembering refusals would need a table, and an invocation ID that `curl` does not send.

`GetMessage` gives a revision only for a message that is not in flight, and every claim writes a new one. So each refusal is final by itself. The claim's number would not do in its place: on a standard queue a worker can renew a lapsed lease under the same claim.
The winner's stamp goes where changes of visibility keep theirs, so a retry can tell its own success from a worker's delete.

## What assumed that messages leave from the front
Each has a story in `RemovalTest` that fails without its remedy.

| Assumption | What would have happened | Remedy |
|---|---|---|
| A message with a long delay has no record, so loading a view skips it | A replica that restarted in between would never make the move. | The profile names the one such message, and exact calls wait until it is awake. Waking first could deliver it early. Looking for records among all sleepers would slow every such queue's start. |
| A FIFO message has a record, with its group, before it is finished | A follower whose stream had released it would keep its group waiting for ever. | It looks through its groups. |
| A FIFO message that leaves has been reached by a search | One redrive from deep down would load up to 8,192 groups on every replica. | Followers keep up only with messages that were picked. |
| Every redrive belongs to a task | One that came back would fail the running task. | The record says why it moves. |

The first 100 seeds had 25 failures, all the checker's: it looked for a dead letter's end only among deliveries, and so called one that was deleted by its ID lost.
