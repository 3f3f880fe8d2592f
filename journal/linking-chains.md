# Linking a backup's chains, and knowing that the old site has stopped

**Decision.** Chains are numbered, and each names the one before. A chain also records what became of its site: it stopped its backup, went on in another chain or place, or was restored. A restore follows those records, seals every chain on the way, and then asks the old nodes whether they have stopped. Where the records show that a seal stops nobody, it refuses until it is given `--old-site-is-off`.
[The manual](../docs/internals/backup.md#a-restore) has the mechanism.

## The problem

Testers (models) showed six faults of 0.4.0 on real processes, five of them with no failure at all:
[an older chain was restored](bugs/damaged-beginning-hid-a-chain.md), [a rehearsal reached its original](bugs/rehearsal-reached-the-live-site.md) in two ways, [the old site served on](bugs/restore-left-the-old-site-serving.md) in two, and [revoked keys worked again](bugs/second-restore-revived-keys.md).
All took the store for one cluster's single history, in the order of its clocks. It is a tree: `stop`, `start`, a cold copy and each restore make branches, and some lie in other places.

The options below were weighed by argument. Only the chosen ones were built.

## Whose chain is it?

| Option | Against |
|---|---|
| Refuse any place with a chain that does not open | Two clusters may share a place, and 0.4.0 allowed that. |
| A keyed hash in the chain's name | The chains of 0.4.0 have none, so a second rule would be needed beside it. |
| **Any one sound object shows it** | A foreign chain costs a listing and seven reads. |

## What order?

The name keeps its form, since a node of 0.4.0 must find the chain during an upgrade. Its digits were the time of day, and are now one more than the highest in the place.
Numbers alone are wrong where 0.4.0 went on in an earlier chain, and times alone are wrong after a clock's jump. So a chain records the latest time of any cut that was there when it began. An earlier chain with a cut beyond that has gone on, and a restore with no `--at` then refuses and names both.

A link backwards cannot show that the *newest* chain is missing, which is the case that loses most. Hence the link forwards. A missing *old* chain is no fault, since the manual lets the operator delete it. It is named only to one who asks for its time.

## Who says that a backup has left its place?

| Option | Against |
|---|---|
| The command, as the report proposed | The usual reason to leave is a store that hangs, and the command would hang in it. A copy that runs `backup stop`, as the manual tells it to, would mark its original's chain. |
| Nodes go on watching every former place | The setting grows, and keeps keys that the operator meant to retire. |
| **The node that was storing the cuts** | It is lost if that node restarts while the store is down, or runs 0.4.0. |

A record holds the time of the chain's last cut, and a later cut voids it. So a `start` that fails and undoes itself needs no undoing here, and no node has to obey a record.
The record of a move has the new place's keys, encrypted like the setting, which every cut holds already. So the restore stops the site and takes its revocations, where the report asked only for a warning.

## When there is no record

A chain that was left in silence looks just like one whose site is lost. No object can tell them apart, so the command calls the old nodes with the admin key after it has sealed, for up to 45 s. That also finds a site that cannot reach its store, and a restore from a replica of the store.
Asking for `--old-site-is-off` every time was rejected: a flag that is always needed goes into the runbook, and then says nothing.

## Telling a second restore from a repeat

0.4.0 took a sealed chain for a repeat, and so spared the site that the first restore had made. Now a repeat is a directory with its note, which seals nothing. Hosts that restore apart are known by the new site's addresses, which are written before the seal.
The first thought was to spare any open chain at the new addresses. But an operator who has not gone back far enough restores onto the very same hosts, and that site's revocations would have been passed over. That case is refused, and takes the flag.

## What a tester found in the first version

A tester (a model) broke it five ways on real processes.

| It showed | Cause | Now |
|---|---|---|
| A restore from the former place gave 10 of 110 messages, and a revoked key worked. | The node tried once to leave word, and the store was down. | It tries for a week. |
| The same, for a restored site that had backed up elsewhere. | "The same addresses cannot serve twice" let any restore onto them pass for a repeat. That is true, but says nothing of newer cuts. | Only `--node`, or a directory that was about to seal, may repeat. |
| `--at` sealed the site, and then found its cut expired. | The read-through before the seal lets the live site go on expiring. | The restore marks its cut, which expiry spares for a day. |
| `--node` sealed a cut that another host could not restore. | Each read only its own parts. | It reads all, unless the backup is sealed or the site is said to be off. |
| After an undone restore, whose chain was deleted, every later restore was refused. | The link to a next chain in the same place was the one record that no later cut voided. | It is voided like the others. |

## Cost

- A restore of a site that still runs waits for it to stop: up to one interval.
- `backup start` refuses a place that a site at other addresses holds, however old its cuts are. It was five minutes by the clock.
- A key or tenant that was switched off at the end of any later chain comes back so, though a still later one had switched it on. A branch's descent is not recorded, and the other error lets a thief in.

## Left

- If the former place never hears of a move and the site is then lost, a restore from there takes its old cut. `backup start` says so at the move.
- A site that neither reaches the store nor answers the command serves on. The cluster must not wait for its store.
- Only each chain's last cut is read. A key that a return to a cold copy has revived *within* one chain is as the live site has it.
- Withdrawn grants in policies are not carried back.

## A repeat stopped the new site

A tester (a model) ran one host's command again, with `--old-site-is-off` and an empty directory, after the new site had begun its own backup. The flag overrode the doubt about a site at the new addresses, and the seal stopped it. 0.4.0 spared it, and its test had gone with the old seal.
Under any such doubt the new addresses are now asked, and a node that answers refuses the restore. `SiteBackupTest.aRepeatOfARestoreSparesTheSiteThatItHasMade` shows it.
