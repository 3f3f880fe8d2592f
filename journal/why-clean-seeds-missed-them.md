# Why 100,000 clean seeds missed them

**Decision.** A check gets its expectations from the promises, never from what the product does. An "edge" in the manual is a fault that the simulator must make, and each fault that reached users is a planted bug.

## The problem

`ff4eea3` passed 100,000 seeds, 27 planted bugs and millions of messages under power cuts. Reading it and using it as a stranger would then found that it lost a message after one flipped bit and three drains,
merged different sends, gave IDs out twice after a restore, repeated old calls after a suspension, and could be killed for good by one tenant. More seeds would have found none of these. A seed samples
the orders of events inside a model, and each of these faults lay outside the model.

## Five ways in which the model agreed with the product

| The simulator | So it could not see | Now | More |
|---|---|---|---|
| **Shared the design's assumptions.** Every call had 128 fresh random bits, clocks ran on in a pause, and its stand-in gateway knew the true time. | Forked SDKs, late retries, suspended machines | Shared and absent IDs, repeated deletions, clocks that stop | [IDs](implicit-dedup-keys.md), [retries](late-retries.md), [suspension](suspended-machines.md) |
| **Steered around what we had documented.** Bit flips avoided the "edge" of unread damage, and a full disk was freed within 8 s. Two unit tests asserted a fault. | Copies lost in moves; one full replica stopping a majority | Damage aimed at old bodies, then drains; disks that stay full | [Bodies](missing-bodies.md), [disks](full-disks.md) |
| **Judged only what clients saw.** One good copy serves a read, and a refusal was taken to say nothing. | Redundancy falling from three to one; a refused call that took effect | Every replica must read every live body; `REFUSAL_DID_NOTHING` | [Refusals](refusals-after-a-repeat.md) |
| **Left out faults that break a promise by design.** A restore loses messages, so none could run under the history checker. | IDs and receipts given out again | Restores after the history, with a check that remembers what the cluster forgot | [Epochs](epochs-after-a-restore.md) |
| **Had one polite tenant, and no heap.** Messages of any size crossed its network. | Every structure that is wrong only in its slope | Greedy tenants, a limit on messages, and tests of bytes against size | [Views](a-budget-for-views.md), [catalog](the-catalogs-budget.md), [heap](dividing-the-heap.md) |

The planted bugs gave false comfort. All 27 were slips that we could imagine in mechanisms that we had built, so they showed that the checks guarded the design, and nothing about what the design had left out.

## What it still cannot see

- The gateway, keys and removed nodes. Their faults are planted too, but only named tests catch them.
- Real threads. A crash when a loop changed threads was found by a load run.
- The real heap. With every budget kept, a 256 MB node still died of reused decoders that each held a 1 MB array. `SmallNodeTest` runs a real one.
- Zones.
- Old stories. Any change to the core changes what a seed does, so `failed-seeds.txt` replays nothing that it once did. The tests written from those stories are what guards them.
