# Confirming moves

**Decision.** A move's target asks its source whether a batch is still wanted, and appends it only then. Whoever reads or purges the target first waits for the batches that it has asked about, and turns them away after a second. No clock has a part in the outcome.

## The problem

A purge must be answered while a move's target is out of reach, and an attempt can lie in a socket for any time. The promise is that the target shows the message in its next answer, or never.
A deadline [could not keep it](bugs/purged-message-outlasted-a-pause.md): the two shards share no clock.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Count the deadline by the cluster's clock, or refuse attempts after a pause | It narrows the window. A pause between the check and the append opens it again. |
| The purge waits for the target | Exact and simple, but a sound queue then needs a dead shard. It is what a cluster does until it is finalized. |
| The target hides a message until its source has committed the departure | A dead source then holds letters back for good, and the target's purges too. |
| The source fetches a ticket first, which the target's next answer voids | Exact. But the ticket must last while megabytes wait for credit, so readers wait as long, or a busy queue never gets a batch. |
| **The target asks once it has the batch** | Readers wait only for a small round trip. It replaces the barrier that the source passed before each batch. |

## Why it holds

Take a read of the target that begins after the purge's answer. A batch that is asked about later is refused: its source no longer waits for it, and a barrier keeps a deposed source from saying otherwise.
A batch that was asked about earlier is known to the target's leader, so the read waits until it is in the log or turned away.

That leaves a target's deposed leader, whose append can be on its way to a stream leader that has not changed. So each leader writes a fence into the stream before its first such answer or batch, and an append names the count of fences that it was confirmed under.
We first meant to fence by the state store's term. But two survivors of one loss can leave the two groups with terms in either order, and moves would then be refused for good. A count in the stream itself needs no comparison between groups.

The same wait makes it exact to give up a move whose body cannot be read. That used to rest on 15 s, which now only give the body time to return.

## Wrong steps

The first version wrote the fence at the first read. That shut out the leader's own waiting batch, which then came a second late. A test showed it, and the fence now precedes the question too.

A batch that its source disowned was at first told to try again. If that source had lost its lead and won it back, its moves then waited until the call timed out. `ViewTest`, whose calls never do, found them stuck. Such a batch is now refused.

## Cost

- One more round trip for each batch, one entry for each new leader, and two kinds of entry and a call in version 8.
- A count, listing, purge or empty receive of a target waits for that round trip. If the source dies just then, it waits for up to a second.
- A move needs its source's majority until it is appended.
- Until the upgrade is finalized, a purge gets 503 while a move that may have been sent cannot be made. It takes effect all the same.
- A purge no longer waits 4.5 s for a silent target, but only for one failed call.

## What remains

A node of version 7 asks nobody. If a target's leader is paused with an attempt in its socket, and the upgrade is finalized with that node named as gone, it can take the attempt before it learns of the new version.

## Where else two clocks meet

We searched for the uses of the wall clock from `stream` to `gateway`, and of `CallLimits` and the cluster's clock. These compare two clocks. The verdicts are from reading, and none was staged. The roll call and the detection of rollbacks were not examined.

| Place | The two clocks | Verdict |
|---|---|---|
| `Mover.askTarget` gives up a move that has no body | The sender's, and its target's log time | Exact from version 8, as above. |
| `Deadlines`, against the dedup window | The gateway's, and log time | Sound. The deadline and the key's life are both in the shard's log time, so a pause stretches both. |
| `QueueAttributes.mayHoldKeysOfOtherScope` | The wall clocks of the node that changed the scope, and of the one that takes a resend | It allows for the half hour by which two serving nodes can differ. |
| `SendTraces.mayHaveStored` | The same, after a grant is withdrawn | Open. A stored send's retry can get a final refusal. |
| `RecentCalls` and `NoteMeter` | The wall clocks of the node that drops a note, and of the one that checks a signature | They hold while the lead of the first and the client's together stay under 15 minutes. |
| `Redrive.shutsOut` | Two leaders' wall clocks | Open for tasks of version 6 alone. |
