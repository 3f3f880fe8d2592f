# Room for catching up

**Decision.** Restoring a copy comes before taking sends. The log that a gaining replica asks for is a *claim*: it may take the room of new messages, and a quarter of the reserve. The usual rule then refuses the largest tenants, which slows the log until the replica is level.

## The problem

A node that was short of room kept no log for anybody, so [a snapshot of over a second or two was always in vain](bugs/short-disks-never-caught-up.md). That also defeated the remedy for a full disk, which is to add a node.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Copy the lagging group's entries out, with the survivors | It helps only where other groups fill the log. With one shard the entries are the log. The window would also need new addresses. |
| After two snapshots in vain, hold the shard's sends back | A second mechanism beside `FairShare`, which stops small tenants too, and wastes two snapshots. |
| Honour every pin | A leader pins for any follower that it hears. One with a stalled or small disk would refuse the largest tenants for good: refused sends write so little that the pin's bound is never met. |
| **Honour what the laggard asks for, and have it ask only while it gains** | Chosen. 0.4.0 sends that message already, so there is no new form. |

A replica stops asking while its disk is stalled or exhausted, if the snapshot's bodies will not fit, or once neither a chunk nor a body has come for 20 s and four times as long as the pages took. A claim lapses 10 s later. One whose first segment has been freed is void.

## Wrong guesses

- **That the room of a majority would do.** A trusted laggard takes no log, so it has room, and with one more node it made a majority. The other node filled, gave up the claim, and got the lead back when its peer filled in turn. Two seeds of six failed until this was changed, and we traced one. Now, while a follower is being restored, the room is that of the replicas which carry the commits.
- **That the first test's refusals after the catch-up were the claim's.** On disks of 8 MB, the log of one checkpoint spans the gap between *short* and *refused*. The test has 16 MB.

## Cost

On three real nodes with disks of 1,000 MB, 725 used, and one tenant that sent 1,500 messages of 4 KB a second, on a shared machine:

| Build | The restarted node | Sends |
|---|---|---|
| 0.4.0 | 13 snapshots in 100 s, and not level | None refused |
| This one | One snapshot, and level within 40 s | 12,089 attempts refused, which is about 8 s of traffic |

A fourth node that joined under the same load took one snapshot in each of three runs, on four cores that all nodes and the load shared. In one, its move ended after about 100 s, with 173,159 failed attempts. In the other two it had not ended after 120 s, with 207,009 and 281,906. The simulator shared the cores in the first of those, and the machine's load was 49 after the second, whose node was level but had no vote. We did not trace what it waited for. On 0.4.0 the tester saw 16 snapshots and no end.

A slow replica that still gains now sets the pace of the largest tenants, on short disks, for three minutes at most. At first [one that did not gain did so too](bugs/short-disks-never-caught-up.md#the-fix-let-one-slow-replica-refuse-sends). A send pays one more pass over its followers, which was not timed.

## Tests

`CatchUpOnShortDisksTest`, and `ReclaimTest` for the bound. The simulator has a last chapter, `ShortDisksRun`, in about one seed of 25. All of its first six seeds failed after the claim had been built: for [another bug](bugs/late-answer-got-no-snapshot.md), or the first wrong guess above. With claims turned off, at least seven of seeds 1 to 300 fail.

## What is left

**Refused sends, receives and deletes still write log.** If that passes a quarter of the reserve before the snapshot ends, the claim goes, and the snapshot is repeated. Seed 3000047 met this, with chunks of 512 bytes, a snapshot of 16 s and a quarter of 128 KB. The chapter now leaves that chunk size out and takes 4 KB instead, and the case has a known-bug test. Left to try: refuse a first attempt with no entry in the log.

The rest is from reading.

- Only shards whose majority is short refuse sends. Where the two current replicas' other shards have roomy majorities, those can fill the log past the claim, and the snapshot is repeated.
- A claim can make a node full if all tenants are small. It then gives up what it holds for `--before-purge`, as any full node does.
- The entries are also bounded by the heap's share for lagging peers.
