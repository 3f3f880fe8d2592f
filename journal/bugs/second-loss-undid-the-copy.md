# A second loss took messages that its survivor held

**Fixed** by [recovering in place](../recovering-in-place.md), which makes no copy. `RepeatedLossTest` demands exactly the live messages after three to six losses. What follows is the record from before.

Then: Fixed in part. Nothing that the survivor holds is lost, but deleted messages can still return in the cases at the end.

**Found by** an independent review of the salvage, by reading. We then showed it on simulated nodes, and not on real processes.

**Cause.** A salvage keeps its progress in three places: the copies in the stream, the old subject's floor in the state store, and the switch in the catalog.
A survivor of a second loss can be behind in the first alone. It still had the old messages, but the floor or the switch said that they were copied, and the sweeper released them.
The review had seen only the floor. The switch was worse: a survivor that had missed the whole copy lost the whole queue.

**Fix.** Once the subject that was copied to is closed too, only the stream says how far the copy came. The sweeper releases nothing beyond that, and the copy goes on from there.
If the queue was switched already, the rest goes to the newest subject, behind what the middle one holds.

**Not taken.** Filling the middle subject again. The state store may have records under its numbers, which could then mean other messages.

**Test.** `SalvageTest.secondLossLosesNothingThatASurvivorWhichMissedTheCopyHolds`. Three of its four cases failed before. The older test of a second loss had a survivor with every entry.

**The first fix looked only one subject back.** An independent tester lost over half of a queue in a third loss. The salvage now goes through every earlier subject. `RepeatedLossTest` failed before.

**A third loss doubles nothing.** We suspected that dropping a middle subject forgets how far the oldest was copied to it. The stream keeps that row for good.
`RepeatedLossTest.lossAfterLossAmidAPageDoublesNothing` cuts each copy between a page and its release. It passed with 24 random seeds of three to five losses, and the testers' scripts passed on real processes in four runs.

## Deleted messages came back

**Cause.** The survivor's stream has `m1` and `m2` in the old subject, and nothing of the copy. Its state store has the old floor at 2, and the copy's first message as deleted.
That is `m2` if `m1` had expired before the copy, and else `m1`. Nothing stored told the two apart, so both were copied again.

**Fix.** Each page of a copy leaves a note in the state store: which messages it took, and the numbers that they got (`Lineage`). So is the old floor noted, before the copy raises it.
A later salvage follows the notes from heir to heir, and leaves out a message that they show to be deleted, purged or expired. A note is written after its fact, so a missing one causes a repeat and never a loss.

**Not taken.** Opening the queue only once every replica has the copy. One dead node would keep it closed.

**Our mistake.** At first a note began at its page's first message. One seed of 30 brought back a message that had been released between two pages.

**Test.** `DeletedCopiesTest`. Its seeded case has four losses, with random deletions and random points from which the survivor misses the copy, and expects exactly the live messages in order. 200 seeds passed.

**Cost.** One state write for each page of up to 256 messages or 256 KiB, which nothing waits for. Its row stays for good, also after the queue is deleted, and counts toward no tenant's share.

**What remains.** Deleted copies still return if:

- one loss came amid a copy, and the survivor of a later one missed the rest of it. The heir was filled twice, so one of its numbers may have stood for two messages, and we trust neither. `thirdLossAfterOneAmidTheCopyBringsBackNothing` is expected to fail;
- a leader changed between a page and its note, or the page had an unreadable body or was sent twice. That affects the one page;
- an earlier release made the copy.

A copy that was moved to another queue returns too while its record lasts, on purpose: the loss may have taken its arrival. After that it returns [if its target lacks a move](moved-and-lost.md).
