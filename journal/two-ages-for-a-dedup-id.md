# Two ages for a dedup ID

**Decision.** A dedup ID's key has a least age, by log time, and a greatest, by the clocks that run on in an outage. A send is a duplicate only if the greatest was within 300 s when its call arrived, and new only if the least was past that.
Otherwise it gets 503. Keys from invocation IDs are as they were. [Retried calls](../docs/internals/retries.md#the-age-of-a-dedup-id) has the rules.

## The problem

On real processes, a new send under an expired ID got 200 and an old message's ID, and was never delivered. That took a clean restart of 330 s, or two replicas down as long, or [an accepted loss](bugs/loss-revives-dedup-ids.md).
[From 300 to 315 s](bugs/dedup-id-outlasted-its-window.md) it took no fault at all. A key had one age, on [a clock that stops](time-in-the-log.md).

We had looked for one age that no wrong clock can inflate. There is none, and none is needed, since 503 is a third answer.

## What made it cheap

A duplicate and a 503 both store nothing. So only "new" must be decided in the log, and that needs only log time. The proposer alone chooses between the other two, and may ask any clock. That part needs no new form either, so the 15 s are mended before finalizing.

## The greatest age

Only the last two were built.

| Option | Why not |
|---|---|
| A wall time in every key | 4 to 8 bytes more on 28, and one leader's wrong clock refuses resends. |
| The wall time in each tick | A busy stream has no ticks, and a key just after an outage would be dated before it. |
| `SleepClock` | It is a lower bound, and sees no restart of all nodes. |
| Each replica's own notes, with nothing logged | A follower knows only that an entry was stamped before it came, which bounds the wrong side. |
| Logged readings; the greater of the cluster clock and the middle wall clock | `bin/faults clock-jumps --small` broke `KEEPS_SERVING` 84 times. It sets each clock ten minutes forward in turn, and resends that spanned the second step got 503. |
| **The same, but wall clocks count only if they step together, or nobody watched** | Chosen. That scenario passes unchanged. |

A reading is logged only before a send with a dedup ID, and only if the clocks have parted from log time by 250 ms. It belongs to the keys that follow it by number, not by time: log time can be equal on both sides of an outage.

## The arrival

The attempt that was taken out reckoned it from the deadline, which can be 8 s early. The router now carries both bounds: the earliest in log time, as for a purge, and how long it has held the call.
The doubt in calm is then the gateway's own, which dates a request to when its sockets were last known to be empty. On three real nodes, with a try every 0.1 s, eight sends of five kinds got their old ID until 299.7 to 299.9 s, and a new one from 301.0 to 301.9 s.

## Wrong guesses

- **That each message of a batch can be judged alone.** The first was refused and the second stored, so the retry put them in the wrong order. A flag that chains entries would need replicated state. The proposer now looks at a batch's keys first, and after a long outage waits until it has applied all that came before.
- **That two equal keys within 315 s are one call.** `TailKeys` relied on that to drop a survivor's message. It now allows such keys 300 s. We saw that by reading.
- **That any peer can say when it stepped.** Seed 168 had five nodes set their clocks seconds apart, and resends got 503: a peer that was seldom heard seemed to have stepped with the judge. Such a peer now counts only while no other is heard closely.
- **That after a restart of all nodes only the wall clocks of now are left.** `bin/faults random --small --seed 3` broke `KEEPS_SERVING`. All nodes had restarted, then one clock went 376 s ahead, and then another node was killed. Of the two clocks left the later counted, so a resend after 74 s got 503. But a reading logged since the restart had all three in agreement, and now decides between the two. It never gives less than the earlier clock, so nothing changes where a majority agrees. Remembering a silent peer's clock would also serve a shard that has logged no such reading, but not a leader that has restarted since; it was not built.
- **In the simulator's own check,** seed 160 failed on refusals that were answered as an outage ended, before the check had been told of it. A tester (a model) found that correction sound, but the check loose: it excused any doubt about a key from before an outage, and a swallowed send for 3 s. It now allows five minutes from the outage's end, and no time at all.

## What it costs

| Of | Cost |
|---|---|
| A stored key, and a send with no dedup ID | Nothing |
| A send with one | 12 bytes in its frame, about 1 in the log, and a few reads of clocks. In a batch, one more probe of the index. |
| A frame between nodes | One read of the wall clock |
| An app that resends past five minutes, through a long outage | It used to get the first ID by luck. It now gets 503, and then a second message. |

The effect on throughput was not measured.

## What is left

| Case | Why |
|---|---|
| All machines are frozen with their wall clocks, which are set right later one by one, or never | Until they are set, every clock and frame is what it would be with no freeze. Afterwards it is the scenario above. |
| Most wall clocks are set back while all nodes are down, by no more than the outage | It looks like a shorter outage. |
| All nodes restart, half of the running ones' clocks jump forward, and the shard stored no dedup ID between the two | No reading says which half is right, so a resend from before the restart gets 503. |
| An outage before finalizing | No reading may be logged, so [only what the proposer has seen counts](bugs/outage-before-finalizing.md). |
| After an outage, an ID gets 503 for up to five minutes though a node stayed up and knows better | Its word would have to raise the least age, and `TailKeys` counts on log time. That costs only waiting, and was not built. |

## Checks

A tester (a model) reused IDs on real processes: in standard, FIFO, content-based and wide queues, batches and a FIFO topic. No send was doubled or swallowed through kills, pauses, a wipe, a drain, widening, single clocks that jumped either way, a sleep of all machines, a lone node's restart, or a roll and its finalizing. In calm the doubt ended by 302 s.
It found [a sleeper that trusted its count](bugs/sleeper-trusted-its-count.md), and [outages for keys from before finalizing](bugs/outage-before-finalizing.md).

`ReusedDedupIdTest` has each outage and jump. The checker's `ReuseCheck` judges `bin/faults reused-ids` and every eighth simulated seed. With `outage-ages-no-key` planted, 6 of seeds 1 to 120 failed with `NOTHING_LOST`.
