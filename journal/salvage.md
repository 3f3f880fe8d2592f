# Reading a diverged replica with one command

**Decision.** `tideq salvage COPY... --to DIR` does the four steps that were done on copies. To copy the nodes' directories, to empty the diverged ones, and to choose the lines to import stay the operator's.

## The problem

A reader of the manual could not follow its six steps at speed. We had [kept them](bugs/remedy-for-divergence.md), since no command can check that a machine reaches no node of the cluster.
But a command can make that so. Its nodes listen on loopback, and so dial nothing else. Their certificates are of a new authority, which keeps out a cluster on loopback too.

## Options

| Question | Chosen | Not built |
|---|---|---|
| How to read | Real nodes, through `accept-loss`, on a scratch copy | Decoding the files. That would be a second account of logs, moves, topics and keys. |
| Where they run | As processes, which the launcher sizes | In the command's process. No node would outlive a kill, but one heap would have to fit them all. So the next run ends those that are left. |
| Shards that the copy lacks | Empty stand-ins, two for each shard | Cold copies of other nodes, as the manual had it: most of the cluster's data |
| Taking the messages | `ListMessages` and `GetMessage` | An export. It leaves delayed and in-flight messages, and its receives make dead letters, so the queues' order mattered. |
| Lines that the cluster has too | Kept | Dropping those whose ID the cluster or another copy has. Both histories can give out one ID, and a finished message looks like a lost one. |
| Wiping the nodes | Not done | The command runs on one machine, and the nodes on others. |

It keeps more than the steps did: hidden messages, suspended tenants' queues, orphans, and a backup of the copy's catalog.
The copy is only read. So whatever the command fails at can be tried again, or by hand.

## Tried

| On real processes | Result |
|---|---|
| `SalvageTest`: a diverged catalog and two shards, beside the running cluster, after a run that was killed | All nine messages, and the copy unchanged |
| A replica that diverged, and whose shard then moved away | Both messages |
| A diverged catalog before format 9, where `--from` cannot name it | The lost queue, and the lost tenant's, as orphans |
| Seven nodes with TLS and 40,000 messages; the copies of a founder and of a node that joined, of this build and of `641eee0c` | Just the queues of each one's shards, each with its count. 71 s for two copies and 29,200 messages, on three cores. |

## Limits

- It starts about two thirds of the cluster's nodes, empty, and refuses if the machine lacks their memory. So it suits tens of nodes, and not hundreds.
- It makes a call for each message. To find a dead letter by its ID scans its queue's tags, so a deep dead-letter queue takes quadratic time.
- Its handling of a tenant with 100 keys and of unreadable bodies has not been run.
