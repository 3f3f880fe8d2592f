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

The test found a sixth once elections had changed its timing: a dead gateway's last request arrives *after* the retry. A shard now
remembers the last 1,024 receives that clients retried, and refuses their first attempts. With that, 1,500 seeds pass.

## Options not built
- **Hand the first attempt's messages to both.** The first could then renew a lease that the worker has just deleted, fail, and start over with a new claim.
- **End the first attempt with an empty answer.** An empty answer says that no message was free, and needs a barrier.
- **A write as the fence, instead of `drain`.** A FIFO receive with `ReceiveRequestAttemptId` always counts as a retry, so idle polls would write.

## What remains
A claim stays hidden for its timeout if the client gives up, sends no [unique invocation ID](implicit-dedup-keys.md), or loses the reply after reading it. A retry in a
wide queue needs every part's shard.
