# Cuts: backing up a cluster that serves

**Decision.** Every 10 s each group's leader freezes its pages at a causally closed point. One bit in each frame carries the cut between nodes, and a second pass gives the cut up if anything could have got round that bit.
Leaders upload changed rows and new bodies. A restore seeds a cold copy. [The manual](../docs/internals/backup.md) has the mechanism.

## The problem

A lost site lost every message, and the only copy of them needed every node stopped. Copies of shards from different moments do not do: a source frees a moved body within two seconds, so a dead letter can be in neither copy, or in both.

## How to cut

A cut has since come to [undo its last deletes](a-cuts-last-deletes.md).

These were weighed by argument. Only the last was built.

| Option | For | Against |
|---|---|---|
| Ship the whole log | Any instant | 650 MB/s at the peak, always. Every kind of entry becomes permanent. |
| Pause every leader until all are frozen | No reasoning about causes, and it also orders what clients do | Every call waits for the slowest of 27 nodes, each 10 s. Under overload no cut would end. |
| Pause only the calls between shards | The main job would not notice | Gateways and the catalog carry causes too: a queue's creation, a wide purge. |
| A rising number in every frame, and a mark in every log (the first design) | One pass | A new field in frames, a new kind of entry, and the number in every checkpoint. A node's copy of the catalog knows things from after the cut and has no mark, so a restarted node could still leak them. |
| The number modulo 128, in the stamp's spare bits | No new field | A restarted or long-paused node cannot tell old from new. Each repair that I tried needed a clock or a write to disk. |
| **One bit, and a closed set of processes** | Nothing is logged or stored. Restarts need no case of their own. | Four round trips, in the background. A node that others hear but the catalog's leader cannot reach stops the cuts. |

The step that made it simple was to **check instead of prevent**. A cut is cheap to repeat, so each node only notes whom it heard, and the coordinator gives up if any of them was not armed throughout.

My first version had no *ready* step. A frame left over from an earlier cut could then freeze one node while another was not yet armed, and the second would take in later news unnoticed.

The cut is at the leader's *applied* index, not at a mark in its log. An effect follows only from an applied entry, and the leader applies first. The barrier after the freeze rules out a stale leader, and tells any successor of the cut through its voters.

## What to upload

| Question | Chosen | Not chosen |
|---|---|---|
| Which rows changed? | The leader notes the keys that it writes. | Hashing all pages each time would read 45 GB every 10 s at 2 billion messages. |
| Which bodies are new? | Those of messages no older than the last part, by log time. That is replicated, so a new leader goes on with no list. | A high-water mark for each subject |
| How do bodies last until they are read? | The leader puts off dropping them, for 30 s at most. | Holding back releases would keep them on three disks. Pinning the log does not cover cold files. |
| What if one is gone all the same? | The cut is not published, but its parts are built on. | A pin that cannot fail would fill the disk while the store is slow, and a first upload takes hours. |

Manifests are named by their time, not by a counter, so listing, `--at` and expiry read none of them. The seal is therefore an object of its own, and not the next manifest's name. The old site can slip in one more cut as it is sealed, which harms nothing.

## One queue

The first `restore-queue` wrote a queue's messages to a file and imported that. It could resume, but it left them in plain text on the operator's disk, for good if it failed. They now pass through memory, and an interrupted run starts over.
[Restoring to just before a purge](undoing-a-purge.md) has the rest.

## Replacing dead bodies

A shard whose runs were mostly dead was first stored anew within one cut. No cut was published meanwhile, which for a deep shard is many minutes.

| Option | Against |
|---|---|
| Drop the runs that are older than every live message | One old message pins them all. |
| A long upload beside the cuts, from pages that stay frozen | It pins old pages for its whole length, and a failover starts it over. |
| **A place in the part, which each cut moves on for a third of its interval** | It takes three times as long. |

The walk cannot go by the rows' keys. A subject's tail becomes a closed page meanwhile, behind the walk's back, and a queue's reader needs its bodies in order. So it goes by subject and sequence number.
A finished repack takes over only at the *next* cut: it holds nothing back, so it may lack a body that its own cut still lists. With a late repack counted as whole (`planted-bugs/repack-ends-early.patch`), 1 of 59 seeds fails.

Rows are still stored whole after a change of leader. Followers could note their changed keys too, but a row that is made and deleted between two of a follower's saves is never written there, though the old leader may have uploaded it.

One shard held 1.75 million messages beside 700,000 of 4 KB, on one node with a directory as its store. Its first cut, of 4 GiB, took 35 s. Once the 700,000 had drained, its cuts came every 9 to 11 s, and each was stored 4 s after its time.
The repack had not ended after seven of them, since most of its bodies were of 64 bytes. After a restart, the cut that stored all rows anew took 5 s, the repack's 3.3 included.

## Evidence

The simulator restores every cut as a cluster of its own, and drains it. The first 225 seeds all passed, over seven families.

**That showed less than it seemed to.** With the bit taken out of the frames, 12 seeds still found no bad cut, even with an eighth of the backup's messages delayed: nodes mostly got their orders within a millisecond.
Now half of the orders to pass are held for up to 1.2 s. Without the bit, 1 of 12 seeds with topics then loses a redriven message (`planted-bugs/cut-not-carried.patch`), and with it 20 of 20 pass. The check of whom a node heard has no planted bug yet.

A wrong guess: the backup's age was first the time of day less the newest cut's time. Cuts' times never fall, so after one clock's jump ahead the age would have stayed at 0, and the alert quiet. It now runs on monotonic clocks.

## Costs

All ran on three cores of a shared machine with a load of about 40, MinIO included. They are rough.

Three nodes on two of the cores took 2,000 messages of 4 KB a second over 3,000 queues, with the backup off and on in turn, for 30 s each:

| | Server CPU a message, µs | Send p99, ms | Stored, MB |
|---|---|---|---|
| Off | 585; 579; 602 | 43; 2,714; 320 | |
| On | 578; 563; 544 | 71; 2,064; 1,945 | 20; 20; 20 |

The cores were nearly saturated, so that hides a cost of 5%, and says nothing of the p99. It needs a quiet machine. The stored bytes are 7% of those sent, with JSON bodies that compress. These runs came before the change below.

| Restoring one node's 402 MiB | Whole command, s | Its CPU, s |
|---|--:|--:|
| Each object under one GCM call (one run, with a profiler) | 11.3 | 19 |
| In pieces of 4 KiB (two runs) | 8.8; 8.3 | 11.4; 11.1 |

Over half of the profile's samples were GHASH and the counter mode in plain Java: the JDK uses its intrinsics only in compiled callers, and a few hundred large calls compile nothing. `verify` fell from 17 to 11 CPU seconds too.
The rate then reached 130 to 160 MiB/s in the last seconds, against a target of 500 MB/s. The store's own rate was not measured.

### The upload

Finished messages wait about a second for their release, and a cut uploaded them all. That was 6.6% of the bytes sent on 27 machines at 150,000 a second, with JSON that compresses, and 10.2% in one overloaded local run with bodies that do not.
Leaving out finished bodies at the upload would need the state store's still, which may be on another node, and a restore would see them as lost. Instead each node has its sweepers run as it is armed, and answers 60 ms later. Three runs then gave 2.1, 2.1 and 2.2%.

Those 27 machines showed no cost above their noise, before that change: 1.67 cores of loops a node without the backup, and 1.63 with it, in one run of 45 and 120 s. Cuts came every 10.0 s.
[A record](figures-of-0.3.0.md#backups) has the local figures. Half of the backup's 2.9% is on the loops, and half on its own threads. A first benchmark started the generator anew for each turn, and measured only that generator's warming up.

### The restore

One node's 2.4 GiB came from MinIO, on the same three cores of a busy machine. The store alone gave it in 1.1 to 2.2 s, to eight `curl` transfers, and the disk wrote at 1.4 GB/s. So the limit is neither. It is CPU.

| Build | Whole command, s | Best second, MiB/s | Its CPU, s |
|---|--:|--:|--:|
| Bodies to the log, a group at a time | 12.3; 12.3; 11.9 | about 400 | 26; 27; 26 |
| Each object read into one array, bodies to cold files, four groups at once | 11.3 | about 500 | 25 |
| The same, with a young generation of 512 MB and huge pages | 9.8 | about 600 | 22 |
| The first two in turn, while the machine was busier | 20.3; 19.0, and 14.7; 16.9; 20.4 | 200 to 350 | 30 to 39 |

So the gain in speed is small, and within this machine's noise. What it surely saves is the node's later copy of every body from its log to cold files.
Of 23 CPU seconds in the third row's profile, 7.6 were the compilers', 2.9 the command's start, and about 1.5 AES before it was compiled. Those do not grow with the data. The rest is 4.3 s a GB: fetching and decrypting 2.1, cold files 0.9, the restore's one loop 0.7, and the collector 0.5.
That is 500 MB/s on a little over two cores, and 1.5 GB/s as the loop's limit. It is arithmetic: no restore ran on a quiet machine.

The third row's flags were not kept. With a small heap, or no huge pages, the JVM warns on standard output, which spoils `--json`.

## Left

- A shard's rows are stored whole after each change of its leader, and no cut is published meanwhile.
- A key that is revoked after the newest cut works again after a restore.
