# Witnesses may refute a disk, and never pass one

**Decision.** After a reboot, or a stop of over 5 minutes, a disk counts once every other voter has joined, or an operator has vouched for it. Witnesses still hear how far it is synced, but only so that they can object.
This takes the last rule of [Proving that a disk is current](proving-a-disk-current.md) back.

**The problem.** That rule let nine nodes get through a reboot beside a lost zone unaided. It also [passed an old disk](bugs/witnesses-passed-an-old-disk.md) whose later writes the witnesses had not heard of. To them, that is a node which died when the snapshot was taken.

## The options

| Option | Old disk, its partner away | Reboot beside a lost zone, nine nodes | |
|---|---|---|---|
| Most witnesses pass a disk, as in 0.4.0 | Sends lost, if they had not heard of them | Serves | Kept as [a patch](witnesses-pass-a-disk.patch) |
| Promise nothing until most witnesses know | Waits | Serves | Not built: five more nodes and a round trip in each commit |
| No witnesses at all | Waits | Waits | Nothing would then object to a wrong `vouch`, or under `diskNeverGoesBack` |
| **Witnesses only refute** | Waits | **Waits** | Chosen |

The watches, their record on the disk, their lapse and their dismissal are gone, and so is an idle node's call each minute. Two classes of 287 lines became one of under 90.
The messages keep their form. A node on 0.4.0 is told that no watch is remembered, so upgraded witnesses pass no disk of its either.

The simulator used to let a rolled-back node live for 1.2 s longer, so that its witnesses would hear of it, and else kept a knowing peer up. Both allowances are gone.

## A node that returns to a machine

The machine that it left still has its disk, and a mark that fits. Usually its peers refute that disk, since they all had to be up for the run elsewhere to count.
They do not if an operator vouched for that run, or if the lagging peer never met it. Only the length of the stop is then left as a sign.

| A stop counts as a reboot after | Price |
|---|---|
| 10 s, as a suspension does | An ordinary restart beside a dead node would often wait for an operator. |
| **5 minutes** | A node that was stopped for longer waits if a partner is down when it returns, or fails before it has caught up. |
| Never, as in 0.4.0 | The disk passes after a stay of any length. |

Five minutes are a judgement, and no measurement: more than a restart or an upgrade takes, and less than people take to move a node twice. The mark already had the machine's time of its last note, so no form changes.

## A machine that is restored with its memory

**The hypervisor's generation ID** would tell. Our test machine has Linux's `vmgenid` driver, but no `/dev/vmclock0` and no firmware table of QEMU's, so we found nothing that a process could read. We also have no hypervisor with which to restore a machine. It was not built.

**A restored leader** could go on in its term beside an absent voter, which then could not tell the new entries from the forgotten ones, and reported nothing. A leader now begins a new term after a break, unless every voter has answered.
The first test of that passed without the fix: a roll call beside a dead voter takes a second, in which a leader usually gives up for want of a quorum. It keeps its term only if it has lately stood still, and so waits longer.

## What remains

| An old disk still passes if | The history that looks the same |
|---|---|
| It was restored with its memory, and no peer's clock shows a leap of 10 s. | It was cut off or briefly suspended beside a dead peer. |
| The node ran elsewhere, no peer or witness that is up knows it, and it is back within 5 minutes. | It was stopped for that time. |
| An operator vouches for it, or has set `diskNeverGoesBack`. | |

The holder of the lost sends reports them, unless it died within about 0.3 s of their commit: see [Marking every commit](marking-every-commit.md).
By reading, it also stays silent if a restored leader notices no break at all, or appends as many entries as it forgot before it notices.
