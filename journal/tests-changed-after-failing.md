# Tests that were changed after they failed

## The problem

Six checks had been eased after a failure, each by someone who wanted it to pass. A wrong test may be
replaced only by one as strict. So each change was judged again, from the promises and the design,
independently of its author. The question was what a faulty product could now get away with.

## Verdicts

Each original was wrong, and no change hid a fault that we could find. Five were weaker than needed. The
second has two rows.

| Change | Why the original was wrong | What the change let through | Now |
|---|---|---|---|
| The simulator's healthy clients retry `OVERLOADED` | A node must refuse early when its log is behind, and one 20 KB message fills half of a 32 KiB buffer. | Any call, refused for any reason, five times running. A leaking budget, or receives refused along with sends, would have passed. | Only a send is excused, and only if some log really was backed up during that try. |
| Data-loss faults wait for known damage to be repaired | Three copies lost in turn are past the fault model. The product's slow repair was fixed in the same commit. | A repair that never ended just called off later faults, and the drain then freed the segment. | The wait stays. Known damage must be gone before the drain. |
| The same change flipped bits on one node only | No failure asked for this part. | Different bodies rotting on different nodes, which is the usual state of old disks. | Undone. |
| The checker lets a refused change, or a delete racing a purge, have taken effect | A node repeats a call whose answer it lost. The receipt was valid when the first try used it, so no promise breaks. | A wrongly refused change to 0 s excused itself, as the cause of the expiry. A refused delete excused one accepted after the purge. | A refusal is wrong if the receipt works afterwards, and excuses no later delete. Each has a test. |
| The stream's count of fetches leaves out an evacuation's copies | They are not fetches. | Only a repeated fetch that lands during an evacuation. | Kept. The count is still exact. |
| The stream's test of grouping asks for a third, not half | The share follows from the sizes of segments and bodies. | The limit was fitted to the result, so a quarter of the grouping could break unseen. | Every two survivors that leave one segment for another must be neighbours. |
| The cluster's drain check waits for held sends | A send acknowledged after the drain was counted as lost. | Sends acknowledged earlier got ten more seconds to become receivable. | It drains at the original time for what was acknowledged by then, and again after the wait. |

The drain check had kept three of its seven failing seeds, and those no longer failed the old check on
the commit that added them. Eleven of 200 did, and they are kept too.

## What is still excused

- A refused change to 0 s on a FIFO queue, if its receipt is never used again. From outside, that
  cannot be told from a release that worked and was then repeated.
- Back pressure on a send when the log that was backed up belongs to another shard's node.
