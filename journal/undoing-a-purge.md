# Restoring a queue to just before its purge

**Decision.** A purge leaves a replicated note, and the sweeper spares that queue until a stored cut lists the note. The cut *after* the purge then has the queue as the purge found it. Nodes read the backup for tenants, and the command only sends.
[The manual](../docs/internals/backup.md#a-purge) has the mechanism.

## The problem

A cut is up to 10 s older than a purge. It lacks what was sent since, and has jobs that were finished since. And only an operator with `founding.yaml` could restore a queue.

## Keeping the messages

A purge only raises a floor. Under a floor no record can change, so the state just before it is still there until the sweeper comes, a second later. The options were weighed by argument, and only the last was built.

| Option | Against |
|---|---|
| Take a cut before the purge is answered | The purge would wait for the store. |
| The leader freezes the queue's pages at the purge, and uploads them apart | A second kind of upload, and a failover loses it. A deep queue's bodies are in the cuts already. |
| Each replica notes the old floor in memory | After a restart the purge is forgotten, and the command would take an earlier one for the last. |
| One note beside the queue's profile | A second purge overwrites the first, and nothing lists the notes of deleted queues. |
| **A list of notes for each shard** | One more commit in a purge, while a backup is on |

The whole queue is spared, and not just the purged range: the sweeper already had that rule, for another purpose. It costs a busy queue one interval of unreleased bodies.

The first design held for an hour. But a tenant's quota counts unreleased bytes, so with the store down, a purge would not have freed a full tenant for an hour. It is two minutes. Giving up is a write to the note that comes before any release, so a cut can never pass a half-swept queue as whole.

A purge that takes no message leaves no note. Someone who purges twice in a panic, or purges and then deletes, wants the first.

## Who reads

| Option | Against |
|---|---|
| The command reads the store, as it did | It needs the cluster's secret, so no tenant can. |
| A task in the cluster that reads and sends | A second driver with its own failover, and a way into shards that passes by quotas and checks. |
| **An action that gives pages of messages** | A node holds a reader's memory. It shows deleted messages, so it needs both `manage` and `receive`. |

The old path is gone, and with it `restore-queue --from`. The old reader kept a queue's whole index on the heap, which is over a gigabyte at 50 million messages. It now takes a stretch of pages at a time, and reads the shard's rows again for each.

## Evidence

The simulator reads every plain queue from every cut, and compares it with the restored cluster. What it reads from before a purge must be just what some purge of the history took. With the sweeper's wait taken out (`planted-bugs/purge-not-held.patch`), 27 of 59 seeds fail that check. Two other bugs were planted in the same run.

## Left

- A message that is on its way to a dead-letter queue, and whose move the purge ends, is not restored. Its record then looks like that of one which arrived.
- A reader goes through its whole shard's bodies, one object at a time. An index of objects by subject would spare that.
