# After a loss, a replaced tail ran a job twice, or swallowed a send

**Fixed** for a survivor that had heard from the newer leader. [Two doubles stay](../missing-evidence.md#two-doubles-that-stay) for one that was cut off throughout.

**Found by** a review of that list, and shown on simulated clusters. It was not run on real nodes.

**How it showed.** A shard's leader was cut off with a send in its tail. The others stored its retry, and a worker took it. The node came back: its state store caught up, and its stream waited for a snapshot. Then the other two disks were lost. After `accept-loss` the first attempt was delivered, while the worker held the retry or had deleted it.

The same set-up showed worse. The tail's message had the sequence number of another that the state store knew as deleted. Its resend was then acknowledged, and it was in no queue.

**Cause.** A follower dropped a replaced tail only when it took the entries that replace it. A snapshot or a full disk puts that off, while the shard's other group goes on. The loss then committed the tail beside a store from the history that had replaced it.

| Option | Verdict |
|---|---|
| Put the send's trace into its lease, as moves have it | This was the plan. By reading, it needs a new form, 45 more bytes in traced records, and a way for the receipt to follow. It fails once the record is retired, and cannot revive the swallowed send. Nor does it help a survivor that was cut off throughout, which lacks the lease too. |
| **Drop the tail as soon as the leader's lineage shows it replaced** | Chosen, and the only one built. The survivor is then merely behind, which recovery already handles. It needs no new form. |

**Fix.** Every probe and chunk comes with the leader's lineage. An unapplied entry whose index lies in a later term there can never commit. The follower removes such entries when an append could, and takes a checkpoint at once, which makes that durable.

**Cost.** A first attempt that would have stood in for its lost retry is now gone with it, as it always was after one append.

**Tests.** In `TailOfAShardTest`, `sendInTheTailDoesNotRunAgainIfTheSurvivorKnowsThatItsRetryRan` and `sendInTheTailIsNotTakenForALostOneThatWasDeleted` failed before. Their first form passed without the fix, since the cluster had replaced the absent node.

**What is left.** By reading: a survivor that loses power before that checkpoint and hears no leader again, and two survivors of which only one heard the newer leader.
