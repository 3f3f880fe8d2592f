# Suspect replicas

**Decision.** A replica that may have forgotten a vote or an entry counts toward no majority until a leader vouches for it. Peers remember how far each disk had synced, and so notice a rollback.

## The problem
Raft assumes that a disk never forgets. Operators wipe, restore and copy directories. In
nats-server issues 2792 and 7038 a wiped node helped to elect a lagging one, and acknowledged data
was lost. With suspicion switched off, 93 of 600 of our own simulated runs fail.

## The rule
A replica that may have forgotten is left out until a leader vouches for it (`docs/internals/consensus.md`).
The alternative, only reasoned about, is to give a wiped node a new identity and change the
membership. That needs an operator or a controller for each disk fault, and does nothing for a
restored backup, which still has its old identity.

Suspicion is one record for the node. Each group keeps the value under which it was last trusted.
One fsync thus covers all groups, including those that are not attached yet.

## Witnesses
Only a peer can notice a block-level rollback. Peers record each other's run and synced address.

- Saving a sighting moves the saver's own address, which its peer would then save, for ever. So a
  node reports the address as of Raft's last promise, which sightings do not move.
- A rolled-back node may speak before it listens. A witness keeps four runs a peer, so that the new
  run does not overwrite the evidence.

## What the simulation found: the late witness
A node is wiped and repaired. Later a peer that was away says "I saw you in a run that you do not
know", and the node becomes suspect again. That had been judged harmless because it errs on the safe
side. It is not: if a second replica is being repaired just then, the group closes for good. Each of
the 12 failing seeds that were traced had this cause.

| Version | Seeds without progress |
|---|---|
| Each unknown run raises a suspicion, once | 17 of 1,500 |
| Peers list 16 runs, and a repaired node forgives all that it hears of | 11 of 6,000 |
| Runs are ranked, and a sighting concerns only replicas not vouched for in a later run | 0 of 25,000 |

The second version failed whenever the late witness was the only one that remembered a run. From the
node's side, "a run before my wipe" and "a run after the image I was rolled back to" look the same,
unless runs are ordered. So a run's ID is now the wall clock, raised above every rank on the disk.

This is the one place where the wall clock touches a decision, against the general rule. It orders
only runs that share no disk. A wrong clock can cause a needless suspicion. It can hide a rollback
only if the image is from before a wipe and the clock was also set back. Wipes, damage and copies
are reported by storage, and do not depend on it.

The fix draws random numbers differently, so the seeds that are kept no longer replay the failing
orders. `SuspicionTest` tells the story directly.

## Two more changes
- **A lost replica may join an election without a vote.** At first it was silent. Then a cluster
  restored from backups could not start if one directory was missing or known to be old, although
  only a minority was lost. This came with the second version above.
- **A replica says that it is trusted only after that is synced.** Otherwise an operator sees it
  healthy, replaces the next disk, and a power cut leaves two suspects. Found by reasoning.

## Accepting a loss
The survivor may lack entries that others have applied, so logs can no longer be compared by index
and term. The high half of the term is an era, which `acceptLoss` raises. A replica whose log is of
an earlier era counts as lost and takes a snapshot, whatever it has applied. Two story tests cover
this; the random simulation does not, because its checks forbid loss.
