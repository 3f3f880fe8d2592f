# Choosing the catalog's copy by term and index

**Decision.** A copy is stamped with a place in the catalog's log, and the rule of elections chooses between it and the survivor. In doubt the copy wins.

## The problem

A survivor commits its whole log, and its tail may have been overruled. Revisions cannot tell: an uncommitted write takes the next one like any other.
The first fix compared the two page by page, and [missed a tail that had rewritten every key in dispute](bugs/uncommitted-tail-outranked-the-copies.md). A test with 40 such writes now shows that: a suspended tenant came back active.

## Which term

| Stamp | Verdict, by reasoning |
|---|---|
| Term and index of the last write, kept in the catalog's pages | Wrong. An entry of term 2 can commit in term 4, and a log that ends in term 3 may lack it, as in figure 8 of the Raft paper. It would also change the pages. |
| The same, and look that index up in the survivor's log | Exact, but the log may be compacted by the time that a restoration is begun again. |
| The applied index, and the term that the answering replica is in | **Taken.** All that it has applied was committed by that term. No page changes. |

The taken stamp can overstate: a lagging replica in a late term makes its copy outrank a survivor that has more of the earlier term. That errs toward the copy, which has only committed writes.
A copy keeps its stamp while nothing changes, since an earlier stamp proves more.

## Where the survivor's log ended

Once the loss is accepted, the log ends in the new era, and any other replica may come to lead the restoration. So the survivor's first entry records the old end, and the revision that it knew to be committed.
If it dies before that, there is no record, and the copy wins. A second acceptance before the first is mended records nothing, since its log would end in an era above every copy and still hold the unjudged tail.

## Copies with no stamp

An operator may have to upgrade and finalize while the catalog has no majority, and then no copy has a stamp.

| Option | Verdict |
|---|---|
| Keep the comparison of contents for them | It has the known hole, and would be a second mechanism for good. |
| Keep the copy, and on top of it the survivor's later revisions | Right without a fork. With one it is the bug again, and it can split a write. |
| The survivor wins only if it knew the copy's revision to be committed | **Taken.** Otherwise a write that only the survivor's log has is lost, and a queue that it made is an [orphan](orphans.md). |

## Two acceptances

The survivor of one acceptance may go on alone, and be given up in a second. Its copy then looked newer, so the second used to leap ahead by the time of day.
Now a stamp's term has the number of the loss, and a copy from before a later acceptance is never chosen or borrowed.

Revisions must still rise from one history to the next, since shards refuse a lower version. The 48 bits of a subject have no room for the number of the loss.
So a restoration goes on from the log's own [epoch](bugs/numbers-after-a-restore.md), like every other counter, plus 2^32 for each number. That keeps numbers apart, and no longer decides between copies.
