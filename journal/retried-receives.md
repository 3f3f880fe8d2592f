# A retried receive must get its claim back

**Decision.** A retried receive ends its earlier attempt, waits for the claims under way, and then looks for that attempt's claim, in every part of a wide queue.

## The problem
After a kill under load, one message once took 32 s from send to receive: a visibility timeout. Nothing was lost or duplicated, so no
checker objected. A claim records its attempt ID, and a retry looks for it. That covers a lost reply, but only if the retry comes
after the claim, to the same part, and the first attempt is over.

## How it was found
That run could not be repeated, so which of these it met is not known. Reading the code gave five ways. `RetriedReceiveTest` kills a node
under 40 polls and retries as an SDK does: before the fix it left a job hidden in 1 seed of 30, and both of its scripted cases failed.

| Way | Fix |
|---|---|
| The retry looks while the first claim is in the log but not committed, and takes another message | A retry first waits for `Replica.drain`: all that the leader has proposed is applied |
| A new leader holds the claim, but has not heard that the message's send committed, and skips it | If the stream is behind what the state relies on, a barrier on the stream comes first |
| The first attempt still waits, behind a gateway that hangs, and claims later | The retry ends it, with a 503 that nobody reads |
| The router sent twice. The first answer is empty and is passed on, and the second attempt claims | Only the latest attempt may answer a receive, as with a visibility change |
| In a wide queue, the retry finds messages at another part first | It asks every part with `FindClaim`, and starts where the claim is |

The test found a sixth once elections had changed its timing: a dead gateway's last request arrives *after* the retry. A shard then
remembered the last 1,024 receives that clients retried, and refused their first attempts. With that, 1,500 seeds pass.

## Remembering retries
A storm of 100,000 clients overflows 1,024 notes a hundredfold, and a restart of all replicas forgot them all. Three kinds of message kept the replicas' lists alike.

| Option | Verdict |
|---|---|
| A larger list, with a budget | Reasoned about only. Replicas would swap megabytes at each election, and a full restart would still forget. |
| A record in the state store | Reasoned about only. It needs a new form, a sweeper and a budget of its own. |
| **A dedup key in the stream for each earlier attempt** | Chosen. That table is replicated, off the heap, shared fairly and expired by log time. The key is written as a mark, which release 0.2 applies alike, so nothing waits for the upgrade's end. The lists and their messages are gone. |

We had rejected a write, since "every retry of an empty poll would wait for a commit". It does, but a turn's retries share that commit. First attempts write nothing, and pay one probe of the table's index. Neither cost was timed by itself.

A retry is not noted while its tenant's sends are refused for want of that memory, nor by a leader of release 0.2. A state leader whose own stream replica lags may not have applied a note yet.

Three leads ended here:

| Lead | Outcome |
|---|---|
| Quick 503s that said "No majority" | They were attempts that their retries had ended, and now say so. |
| A poll whose answer was thrown away was not repeated on a busy shard | True: other calls' answers put off its trial for ever, and nothing could overtake it before its wait was over. It now counts as answerable from that moment. |
| A FIFO receive's third attempt got the messages of two | That needs two attempts to claim, and so a forgotten retry. The run cannot be repeated. |

## Options not built
- **Hand the first attempt's messages to both.** The first could then renew a lease that the worker has just deleted, fail, and start over with a new claim.
- **End the first attempt with an empty answer.** An empty answer says that no message was free, and needs a barrier.
- **A write as the fence, instead of `drain`.** A FIFO receive with `ReceiveRequestAttemptId` always counts as a retry, so idle polls would write.

## What remains
A claim stays hidden for its timeout if the client gives up, sends no [unique invocation ID](implicit-dedup-keys.md), or loses the reply after reading it. A retry in a
wide queue needs every part's shard.
