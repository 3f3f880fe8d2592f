# Taking leads back

**Decision.** A node that has been away invites its own shards in four steps, and each step waits until the node itself has been well for a second. `can-stop` refuses its partners until that is over. The leaders' timer is gone.

## The problem

[On 27 machines](where-the-time-goes.md#faults-at-150000) a rolling restart stalled sends for 18 s, and a zone's return for 6.6 s. Each shard's leader decided alone when to pass its lead back, and saw too little.

| The leader went by | What it missed |
|---|---|
| Its own shard's lag | The node's other eight shards were still fetching snapshots. |
| The delays of the node's quickest loop | Another loop may stand still. And a full loop is on time, since its clients wait in the kernel. |
| A timer that spread the leads over 4 s | A cold JVM needs 3 to 5 s to compile what each further lead runs. |
| No timer at all while another replica was away | That is every step of a rolling restart that goes on at readiness: the next node stopped in the second in which this one opened its port. |

Three nodes of three loops, sharing three cores, showed the same: see [the runs](#the-runs). The node had all its leads after 5 s, backed up, was ejected, and gave them all away again.

## Why loops stand still at a start

We had guessed at the compilers and the warm-up. It is neither, and **it costs no call.** A wall-clock profile of those 3.4 s shows the first loop loading the catalog's copy, and then each loop opening all its shards in one turn: dedup keys, replay and views, in code that is not compiled yet.

| Stood still, s | The catalog | The second loop's shards | The first loop's |
|---|--:|--:|--:|
| Here | 1.2 | 1.1 | 1.8 |
| One of the 27 machines, at the peak | 2.1 | 1.1 | 1.7 |

Three for each of 27 starts would be 81, and 76 were logged. The node then leads nothing, and its port is closed. A turn for each shard would end the warning, but mix the loading with the catch-up, so we left it. What mattered is that one loop could be given leads while the other was still loading.

## The design

The node goes on declining, shard by shard, so nothing new is sent, and leaders of the last release heed it too. It is well if no loop is 150 ms late, no replica is behind, what it leads commits within two ticks, and its loops are under 70% busy.
Once it has a lead, its compilers must also use under a quarter of a core. It waits for 30 s in all, since its peers carry its leads meanwhile and may be why it lags. An idle node waits only for each lead to arrive.

| Option | Verdict |
|---|---|
| Be ready only once the leads are back | Reasoned only. Clients that follow leaders would then meet a cold gateway all at once, and after a full restart no node might be ready for half a minute. So the wait is in `can-stop`, and the Kubernetes file, which cannot ask, waits 45 s. |
| Decline the shards of other nodes too | Built first. A stopping partner then gave everything to the third node, and the simulated rolling restart went from under 150 ms to 283. Now only a node whose warm-up did not finish does so. |
| Go by the loops alone | Built first: the second run below. The loops looked well after each light shard, and the compiler's backlog showed only with a heavy one. |
| Let `can-stop` pass once the node is ejected | The same run: the next node stopped in that very second. It now waits through an ejection, for a minute from the return at most. |
| A longer warm-up | Not needed on those machines, where a lone one finished in 22 s. Here it is starved by the other nodes, which made a good test of a cold node. |

## The runs

Two nodes are restarted in turn at 4,000 messages a second of 256 bytes, over HTTP/2, each as soon as `can-stop` allows. The nodes were given the JVM's options for eight cores. Their warm-ups carried only 800 to 3,600 messages. Other work shared the machine, and every run passed its checks.

```sh
taskset -c 8-13 bin/stress --clients multiplexed --nodes 3 --polls 0 --rate 4000 --ceiling 8000 --warm 20 \
  --set threads=3 --set warmUpSeconds=40 --bench=--size=256 restart --count 2 --after 30
```

| Build | Slowest call, ms | Failed attempts | p99, ms | Ejected with leads |
|---|--:|--:|--:|---|
| Before, with a profiler on and 15 s after the last start | 1,745 | 12 | 90 | Yes |
| Steps, by the loops alone | 1,024 | 0 | 41 | Yes |
| And by the compiler | 227 | 0 | 24 | No |
| The final build, with that hour's other changes | 71 | 0 | 18 | No |
| Before, again, with no profiler | 991 | 0 | 78 | Yes |

The price is time: from a cold node's readiness to the next stop took 12 to 17 s, where it had taken none.

A zone's cut of 25 s on the same nodes shows no gain, since so small a catch-up hurts neither build. Its return had a slowest call of 114 ms before and 144 after, and leads were even after 6 s and 8. That is one run each.
Its log showed a mistake: the node asked for its first lead at once. Its loops had been idle in the cut, and its replicas had not yet found that they lagged. A node now counts as idle only half a second into its return.

## What is left

- A new cluster whose nodes warm up at their first start is paced too, since the first to finish has most leads. With load from the first second, they were even after 14 and 19 s. The timer took 5 s by design.
- A restart that does not ask `can-stop` can still leave only cold nodes to lead.
- A node that keeps one lead through a short fault is not paced, and gets the others back together after a second. They used to come over 4 s. The same holds for leads that balancing moves.
- A node keeps a lead that it cannot serve until it is ejected.
