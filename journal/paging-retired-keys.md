# Paging retired keys

**Decision.** A space's retired keys, and the numbers of its record pages, stay in its own row only while they are four runs or fewer and lie
close together. Any other set lies in bitmaps of 32,768 numbers, one to a row, behind a small cache.

## The problem

Retired keys were a tree of runs on the heap, saved as one row. We expected [about one run for each stuck message](state-pages.md),
and thought of stuck messages as few. But behind one FIFO message that is in flight, its whole group is stuck. If other groups
flow meanwhile, every waiting message splits a run, at 64 bytes.

On three nodes of 256 MB, a million messages waited between a million that were deleted. All was well for five minutes. Then the
records were retired, the live heap went from 14 MB to 66 MB with no client calling, and two nodes died. They died again after restarts. On larger
nodes the row would have outgrown a snapshot's chunk first.

The set of page numbers had the same fault, less steeply: a run for every 64 messages at worst.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A RoaringBitmap in the row | 250 KB for that million, but still one row and still all on the heap. Its bytes also depend on its history, and replicas are compared by hash. |
| Keep finished records instead of retiring them behind a live message | No new structure, but about ten bytes of disk a message in place of one bit, and every search for records to retire reads them all again. |
| Always page both sets | The plainest. But the set of pages changes all the time in every busy queue, so each would write one more row at every checkpoint. |
| Page a set once it has grown, and never go back | Its form would depend on when it grew. Replicas that convert old rows at different points of the log would then differ for ever. |
| **Let the members alone decide the form, at each save** | Chosen |

The rule has two parts, few runs *and* a short span, so that a paged set can tell from two bitmaps at most whether it may go back.
With the count of runs alone, it could have to read thousands of full bitmaps to find the fifth run.

A small set's bytes are those of the first format. So conversion rewrites only the rows that were the problem, and reads such a row
run by run, straight into bitmaps. It is done for all spaces when the store is loaded. Converting each at its first use would
have made replicas differ by what they had happened to read.

What still grows is the list of a set's bitmaps: a run for each gap of 32,768 numbers. For retired keys, such a gap is that many
messages held on disk. Raising the floor deletes one row for each bitmap that it covers.

## Loading a view in many turns

The view's loader took a step for each run, all in one turn, and also one for each lease and each recent tag. Reading bitmaps a word at a time would have mended
only the first. So the loader now stops after a number of steps. Between turns the view follows changes to what the loader has
passed, and ignores the rest, which the loader will read as it is by then. Calls on the queue are repeated by the router meanwhile.
Simulated nodes are so small that they take 8 to 128 steps a turn, which makes this the usual path there.

## Results

In the same run, the live heap stayed between 14 and 17 MB while the records were retired, and no node died. On the data that the old build
had died of, all three nodes were ready in 9 s with 16 to 17 MB live. The counts were right, and the replicas' hashes agreed after the conversion.
Each is one run, on a busy machine. With the loader's following of changes taken out, 8 of 100 seeds fail.

## Why the simulator missed it

One seed in ten lasts until records are retired, and no group in it has more than a few hundred messages. Nothing there measures
the heap, and the simulated network carried a message of any size. A structure that is wrong only in its *slope* passes every check of
what clients see. `RecordsTest` and `QueueMemoryTest` now assert the slope: bytes for a given number of runs.
