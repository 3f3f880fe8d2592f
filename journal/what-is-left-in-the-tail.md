# What is left in the tail

**Finding.** With [checkpoints spread out](checkpoints-in-rounds.md#spread-out), the collector's pauses are the one frequent cause of slow sends that lies in a node.

## Method
A scratch build noted every turn over 5 ms with its CPU time, every background task over 1 ms, and slow syncs, cuts and flushes. We joined those, the pauses of all four JVMs and a sampled
profile to the generator's tenths of a second.

One run: three nodes on 10 cores of a busy machine, TLS, data in memory, 60,000 queues, 17,000 messages a second for 135 s. Records retired after 85 s in place of 300, so that the run saw it.
The dedup window did not fill. Sends took 3.7 ms at the median, 14.9 at p99, 33 at p99.9 and 99 at most.

| The 40 worst tenths of a second | Count | Their p99, ms |
|---|--:|---|
| A young collection of 9 to 24 ms | 15 | 24 to 40 |
| Long turns of ordinary work, on several threads at once | 11 | 30 to 87 |
| Nothing in any node that explains it | 14 | 25 to 94 |

In the second kind no method stood out in the profile, nor did the compiler, and some struck all three nodes in the same instant. We take both it and the third for the machine's other work. That is an inference.

## Not causes
| Suspect | Measured |
|---|---|
| Cuts | 0.9 ms at the median, 7 at most |
| Retirement | 0.3% of the nodes' CPU, most of it reading record pages. The sweeper's rounds of over 1 ms took 1.6 at the median and 4.3 at p99. A usual tenth's p99 did rise from 10 to 14 ms in that part of the run. |
| Flushes | 130 to 240 ms each, on other threads. Their effect on a real disk's syncs cannot show here. |

## At 50,000 a second, on a quiet machine

The p99 swung between 18 and 160 ms from run to run, in episodes of up to 5 s. We suspected credit, admission and new connections. So we added each thread's CPU, the generator's too, and the nodes' own mean latency, every 50 ms.

**Most episodes were the generator's.** In them one of its threads was 93 to 98% busy, while the nodes' were at 65 to 80%, and answered in 5 to 7 ms as usual. No connection was opened.
Why one thread falls behind is not known; the host may slow its core. Its profile is flat, with over a third in the kernel.

| Generator's threads, and how busy | Timed | Sends over 20 ms | Send p99 / p99.9, ms |
|---|--:|--:|---|
| 9, at 81% | 32 s | 7.0% | 163 / 232 |
| 9, at 76%; admission off | 32 s | 0.9% | 18 / 55 |
| 11, at 69% | 10 min | 0.4% | 14 / 46 |

Of the twenty worst episodes in those ten minutes, six had a shard's thread over 90% busy, all after the fourth minute, and that work was not traced.
Three had a sync of 21 to 60 ms. The rest had a collection, in a node or in the generator, or a full thread of the generator. A node's collections took 9 to 20 ms, about every 10 s.

A pause follows what survives it, so less garbage would make pauses rarer and longer. We left the slices of the links' TLS, which are a sixth of it.
