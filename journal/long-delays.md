# Long delays

**Decision.** A message with a delay of over 15 minutes stays where it was appended, and the stream marks it as asleep. A tree of summaries finds and counts such messages, and a command wakes them.
Their clock is log time plus the outages that a replica has measured.

## The problem

A trial of 0.2.0 could not set a job for the next morning, and a Celery job with a countdown ran five times. Raising the limit would not do:

- A view keeps each delayed message in a bitmap and a heap, and a start reads the tags of the longest delay's worth of sends.
- Retention raises a floor over everything older, so it would take a message before it was due.
- Log time stops in every outage, and an idle stream loses up to a minute at a restart.

## Where the message waits

Only the last was built.

| Option | Why not |
|---|---|
| A second subject, from which it is copied when due | The view and retention would not change. But it needs its first ID in the new place, as a dead letter does, and the tag has no bits left for that. A listing could miss it or show it twice as it crosses, and a million due at once are a million cold reads and writes. |
| In place, with a row for each timer, sorted by time | A row written and deleted for each message, and a seek over their tombstones. It cannot count those above a purge's floor, or tell a starting node which messages to skip. |
| **In place, with a tree over the index pages** | Chosen. One row for 2,048 messages. Each child has a count, the first due time, and the first and last start of retention, which answers every question by point reads. |

The price is in retention. A floor cannot pass a sleeper, so ordinary messages behind one expire by a write each. Refusing delays beyond the retention was simpler,
but then a delay of 14 days could never be delivered, and a lowered retention would still take it early.

## The clock

The leader logs the time twice a second while a shard has sleepers. Each replica notes its monotonic clock when it applies such an entry, and the next entry says how much has passed since.
That is a lower bound, so the difference from log time can be added safely. It is added only for messages from before the measurement began.

| Build | Fault | Late by |
|---|---|--:|
| Only the leader measures | Simulated: two of three nodes down for 100 s, three times | 300 s |
| A replica that saw more says so. Measurements that begin inside a known outage are dropped. | The same | under 1 s |
| The same | Real processes: six failovers, and two nodes down for 30 s | 40.5 s |
| Overlapping outages are merged, and a report that fails is repeated | The same | 0.9 s |

In the first row a restarted node won each election. The likely cause of the third is that a restarted node replayed an older entry, reported its own few seconds first, and so hid the survivor's report. `SleepClockTest` has that case.

**Each failover still lost about 45 ms,** since a follower applies an entry up to a heartbeat after its stamp, and marked it then. The test of twenty failovers allows 1 s, and had passed by its seed's luck: on `641eee0c` twelve seeds were 753 to 1,084 ms late, five of them too late.
An unrelated change to the fixture showed it. The mark is now set back by the log time that has passed since the entry, which never exceeds real time. The same seeds are 150 to 457 ms late.

**Seed 6801305 woke messages early,** for an outage of 2.1 s was counted twice. The old leader's last entry and the new one's report of the outage had the same log time.
The old leader then reported its own measurement from that time, which seemed to begin after the outage. A measurement that begins at an outage's last millisecond now overlaps it.
The price is that an outage just after another may be counted short. Marks by log index would tell the two apart, but change a stored form. The random test had missed it, since no two of its entries shared a time.

When all replicas have been down, only wall clocks know for how long. A clock that is a day ahead after a boot looks the same as an outage of a day, and would run every job early. So that time is not counted.

## After an accepted loss

A stream can lose a wake of which the state store has the lease. The view's loader skips sleepers without reading their records, so the job would get a second worker. The recovery now wakes such a message.
No seed met this until the simulator's ledger left messages asleep as the stream fell behind. With that step of the recovery removed, 8 of 100 seeds now fail.

## Not measured

A million due at once that lie scattered among many others. Each page with one of them must be read, at most 256 to a command.

## What other queues pay

A build with this and [fair queues](fair-queues.md) ran beside one with neither, both at once on a crowded machine, with plain messages of 512 bytes. In eight pairs its CPU for a message
differed by +1, +2, +4, −19, +3, −3, +8 and +11%. Two alternating pairs at saturation gave +20% and 0%, while the older build's own runs differed by 50%.
In a profile, the new code is on the stack in 10 of 1,783 samples of Java code, and part of that replaces older code. A quiet machine has yet to settle it.

## An independent check

A model that wrote none of this sent 900 messages with boto3 to three real nodes, with delays from 5 minutes to 14 days. The queues were plain, fair, wide, purged halfway, and of 90 s retention.
Then came 30 faults: kills of one, two and all nodes, pauses, cuts, wipes, stalled disks and six jumps of a wall clock.

All 515 with delays of 901 to 915 s came once, with their IDs. None was early, no purged one came, and 1,258 counts of delayed messages were within their bounds.
They were 6.4 to 6.6 s late, on a crowded machine. The one outage of all nodes took 8 s from the kill to full health, so this run cannot show the second that is promised otherwise.

## 100 million, on three machines

**The question:** do heap and failover stay flat at 100 million? Three replicas of that many need about 60 GB, which one machine did not have free. Three machines with a disk each, and one that sends, are the least that can answer it.

They do. These are the steps of `delays.py hold`, run once on `5217e075`: one queue on one shard, one-byte bodies, TLS, and machines of eight cores. Each fill took ten minutes, and every count was exact.

| 100 million | No delay | Delays of 1 to 14 days |
|---|--:|--:|
| The leader's live heap | 186 MB | 205 MB |
| From the leader's death to an exact count | 0.32 s | 0.36 s |
| From a restart of all nodes to an exact count | 14.3 s | 12.5 s |
| Disk, on the leader | 17 GB | 18 GB |

The 19 MB would be a fifth of a byte a message. With 20 million on one machine it was 142 MB plain and 124 delayed, and failovers took 0.24 and 0.31 s, so we take it for noise.
