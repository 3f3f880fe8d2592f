# Our own Raft core

**Decision.** Tideq has its own Raft core. The libraries that were measured needed hundreds of threads, and cannot be replayed from a seed.

## The problem
A node hosts 30 to 100 groups. They must share one log and one fsync, fit a 256 MB process, and run
under a seeded simulator. Writing Raft means owning its bugs, so libraries were measured first.

## Options
Three processes of 8 cores on loopback, fsync on, 64 groups, 4 KB entries, a counting state machine.
The windows were 2 to 6 s on a shared machine, and like runs differed by up to 1.8 times.

| Option | Entries/s | CPU an entry, all nodes | Threads | Disk bytes a payload byte |
|---|---|---|---|---|
| Ratis 3.3.0 | 22,900 | 355 µs | 484 | 2.0 |
| SOFAJRaft 1.4.1, its own log | 65,700 | 177 µs | 859 | 1.5, before all flushes |
| SOFAJRaft on a shared log of ours | 140,700 | 73 µs | 864 | 1.0 |

A bare data path with fixed leaders filled the disk just as the last row did, at 2.5 to 3.5 times
less CPU. As a small node it took 63 MB and 23 threads, against 201 MB and 626. It had no elections
or recovery, so it was a floor. MicroRaft and Aeron Cluster were only read, not run.

Throughput did not decide it. Footprint and simulation did: neither measured library can be replayed
from a seed. This core has not been measured alone in that set-up.

## Choices inside it
These were reasoned, not measured against each other.

- **A follower works out for itself how far its log matches.** The usual way has the leader cap the
  commit index at its record of the follower. That record is wrong after a wiped disk.
- **An entry carries its proposer's ticket.** A forwarded command then needs no reply, and a
  duplicated message is dropped. A later ticket or term proves that a missing command will never be
  applied, so a killed leader gives callers a plain "not applied" within the failover. It costs 8
  bytes an entry.
- **A checkpoint copies the unapplied commands.** The first plan kept only their locations. A restart
  would then have had to read them back asynchronously, holding every later command on the heap
  meanwhile. With the copies, and a commit index in each entry's head, replay applies as it reads.
- **Every term starts with a membership entry,** where Raft has an empty one. The founders then need
  no record of their own that damage could take.
- **Silence is counted in ticks.** A paused process gets no ticks, so it does not blame its peers.
- **A leader never removes itself.** It hands over first, so every rule may assume that it votes.

## Do the tests bite?
Sixteen bugs were planted in turn, in a copy of the source. The random simulation ran 600 seeds.

| Planted bug | Seeds that failed | Story test at first | Story test now |
|---|---|---|---|
| Deadline not checked | 438 | yes | yes |
| Duplicated submission accepted | 317 | yes | yes |
| Barrier before the term's first commit | 286 | no | yes |
| Barrier without a round | 234 | yes | yes |
| No replica is ever suspect | 93 | yes | yes |
| Witnesses ignored | 7 | yes | yes |
| Snapshot acknowledged before its checkpoint | 6 | no | yes |
| Entry acknowledged before its sync | 4 | no | yes |
| Vote sent before its sync | 1 | no | yes |
| Two votes in a term | 1 | no | yes |
| Suspect counts toward a commit | 0 | yes | yes |
| Vouching without every voter | 0 | yes | yes |
| Vouching without the whole log | 0 | no | yes |
| Earlier term's entry committed by count | 0 | no | yes |
| Sync of replaced entries counted | 0 | no | yes |
| Two membership changes at once | 0 | no | yes |

The wrong guess was that random faults would find the classic bugs. Four passed everything, and two
more failed one seed in 600. They need three or four events in an exact order. `ScriptedPeersTest`
now plays those orders against one real replica.
