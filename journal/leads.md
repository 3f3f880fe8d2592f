# Leads

Suspicions that nobody has followed to an end. Most come from reading, or were seen once. None has a test.

## Loss and wrong answers

- A founder can adopt a joined node's directory of format 2, which names no owner.
- A follower that never met a node's empty run notes no doubt for its group. A machine that is restored with its memory is not seen as a rollback.
- `accept-loss` is not bound to the preview that was confirmed.
- A copy of a cluster that keeps a live founder's address still reaches the original.
- `tideq send` exits with 0 and sends nothing if its body is `--version` or `-h=true`, with no `--` before it.

## Stalls and refusals

- Never explained: sends of up to 38 s when [a zone returned](the-peak-on-27-nodes.md), the stalls of [starved machines](timing-faults.md), and those of [earlier builds](separate-machines.md).
- `GetMessage` for an absent ID scans a whole dead-letter queue. A floor that is raised walks every lease in one turn.
- One source whose shard is down holds up a move task that returns messages to several.
- A node that is cut from a shard's three replicas answers 503, though its peers reach them. One just cut from the catalog served no new key for 12 s.
- `CreateQueue` got 503 in 6 of 7 calls just after two nodes paused, and in a fifth of 600 calls that shared a doubtful ID.
- With one node out and commits near 3 s, receives get 503, some after claiming. With a cut link and a slow third disk, a shard's two leads stayed apart for 90 s.
- A target with full disks is sent each batch of moves again every second. A drained node with a full disk stayed unready.
- A salvage on disks with under half of their reserve left keeps its queues closed until room is added.
- A restart just after all nodes woke made the others answer 503 for half a second.
- A bad sector under `pages/` stops its node at every start. Links between members are not counted among the open files.
- `join` into a folder with data admits the node before it fails. `dev` exits once its first tenant's key is revoked. `bench` once ended on a 503.
- Delayed messages can expire without counting in `tideq_nearing_retention_messages`.

## Tests

- The fault harness has only a trusted client: none that gives up early, has a doubtful ID or none, or loses a close. `bin/simulate` accepts no loss.
- `hostile-clients` once failed 1 run of 72, untraced.
