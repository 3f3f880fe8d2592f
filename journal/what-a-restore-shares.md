# What a restore shares

**Decision.** A restored queue or topic is shared with no other account. `--keep-grants` keeps grants and subscriptions, but only for the backup's own tenants. In a new cluster, partners that are still suspended keep theirs without it.

## The problem

Independent tests of backups showed [four](bugs/restore-revived-a-grant.md) [ways](bugs/restored-policy-let-in-a-stranger.md) [in which](bugs/restored-tenant-inherited-a-grant.md) [a restore](bugs/restore-passed-the-version-gate.md) passed a rule that ordinary calls obey.
`LaneBackups` copied settings that only the gateway can read. It now asks a `Backups.Screen`, and `RestoreScreen` answers with the code that the ordinary calls use.

A backup is the same file whether or not a grant was withdrawn after it. The queue is gone, so the cluster cannot tell either.

## Options

Only the last was built. Nothing was measured, as no option touches the data path.

| Option | Why not |
|---|---|
| Name the grants in the report | The former partner reads new messages before anyone has read the report. |
| Keep them while the restored tenant is suspended | A suspended owner cannot withdraw one, so resuming opens them all. |
| Keep each deleted queue's last policy | Unbounded, and no help in a new cluster. |
| Refuse a shared queue until the operator chooses | Its owner's own topics would come back without it, and drop its copies. |
| Leave the grants out | Chosen. An owner and its topics need no grant, so only partners notice. |

A statement loses just the barred accounts. At first it went whole, which shut out [a living partner](bugs/restore-dropped-a-living-partner.md) and [its topics](bugs/restore-drops-and-hides-grants.md). Denials always stay.

A page of queues does not say whose its partners' accounts were, and 0.3.0's backups must restore. So the command reads the tenants' pages first, and passes their names along with each page.

## Cost

At first a restore of a whole cluster [lost every grant](bugs/new-cluster-lost-every-grant.md) too. A grant that was left out comes back with [a repeat](bugs/repeated-restore-kept-no-grants.md), until the owner changes the queue.
A tenant is known by its name and account together: another company that is given both is taken for the first.
