# Showing that a cut is whole

**Decision.** Each step from one part of a stream to the next is audited against the index before its cut is published, by a count and a digest. `verify` and the restore share one reader, and a restore runs it before it seals.

## The problem

[A repack dropped a live message](bugs/repack-dropped-the-last-send.md), by one `<` for a `<=`. No later cut restored, and nothing said so until the old site was sealed.

## Checking an upload

A deep shard lists tens of millions of bodies, and a cut comes every 10 s. So the check must cost about what has changed. These were weighed by argument, and only the last was built.

| Option | Against |
|---|---|
| Read the archive back, on the node | All live bytes, at least once for each repack. It must span many cuts, with a list of the index on the heap. |
| A table of contents beside each object | Twice the uploads, and tens of thousands of reads for a deep shard. |
| A running sum of the stored bodies, in the manifest | A new form, so no protection before finalizing. A release must know whether its body was stored, which is the very rule in doubt. |
| Choose bodies by sequence numbers, with no check | A new leader does not know those, so the rule by time would stay, and run only where nothing tests it. |
| **Choose by time as before, and audit by sequence numbers** | A number for each subject with messages, on the leader's heap. |

The leader remembers each subject's last sequence number at its previous cut (`Stock`). What the changed rows list beyond that must equal what lies in the objects that the store has acknowledged. A repack's step is recounted by a second walk, over the rows' keys, against the numbers from when it began.
By induction the part is whole. It says nothing of what the store does later: that is for `verify`.

**What it does not cover.** A new leader has no such numbers for its first cut, nor for a repack that another began. There both sides go by time, so the audit finds a skipped row or object, but no mistake in the rule itself.

## Chains of 0.4.0

Nothing in a manifest shows whether it has a gap, so every part of 0.4.0 is repacked once. The mark of an audited run is 24 bits of its random ID. A new field would have waited for version 10, and a coordinator of 0.4.0 would have dropped it. The ID passes through 0.4.0 unchanged, and a repack by 0.4.0 after a downgrade loses the mark, as it should.

My first plan overlooked that the faulty repack can end with *no* run, as it does in the tester's case. A later run would then have been the first, with the mark. So a part with no run is stored anew by each new leader.

Cuts go on meanwhile, so until that repack ends they still have the gap. That is two cuts for a shallow shard. Holding them back would have left a deep cluster with no new cut for hours, to spare one message in a rare case.

## What a tester then found

Both came with the first version, and were found by a tester (a model) on real processes.

- `verify` died of a broken invariant if an object of the catalog was bad. It made an empty catalog to name queues by, which cannot be. The check now needs none. I had not run that path.
- A site that was restored with `--accept-missing` could not be backed up. It had 2,990 lost bodies, and a cut failed beyond 1,024 for a shard, which is all that a part names. That limit was older, and would also have stopped the cuts of a site that lost a file on every replica.
  Such cuts are now stored. `verify` and a restore call the unnamed bodies lacking, and a repack waits at the first of them, so that they are stored if they are repaired. `WholeCutsTest.cutsGoOnBesideMoreLostBodiesThanAPartCanName` shows the former.

## Reading

`CutReader` feeds a `Sink`: the node's storage, or a checklist of about 100 bytes for each page of 64 messages. A bad object stops nothing. Bodies that are lacking at the end are sought in the part's own repack, in earlier cuts, and in the newest. What is still lacking is named by queue, and needs `--accept-missing`.

Before sealing, the manifest shows next to nothing, and a listing shows no flipped bit. So the restore reads all that its nodes need. For one command that restores three replicas that is a third more bytes. With `--node` it is twice the bytes, and each host vouches only for its own groups.

## Evidence and cost

- With the old `<` put back and the audit left on, `WholeCutsTest`'s first test passes. With the audit blinded too (`repack-drops-last-send`), 8 of 20 seeds fail. With a throw at any failed audit, 60 seeds of the sound code passed.
- On real processes 0.4.0 made the gap, and was then upgraded a node at a time. Four cuts later `verify` called the newest whole, unfinalized. A cut with the gap restored its message from an earlier one.

Three nodes took 1,000 messages of 1 KB a second with a cut each second, for 15 s a run, in turn. They had four cores of a shared machine, whose load rose from 37 to 106, so this shows only that no cost is large. The new build has all of this release's changes up to then.

| | Server CPU a message, µs | Delete p99, ms |
|---|---|---|
| 0.4.0 | 2,109; 2,093 | 20; 58 |
| With audits and undone deletes | 1,970; 2,139 | 30; 32 |

Neither the restore's second reading nor the repack after an upgrade was timed on a deep shard.
