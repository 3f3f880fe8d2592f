# Why the middle layers are slow

**Finding.** These virtual machines give a thread 1 MB of cache, and then memory at 155 ns. A turn touches more than that, so every turn begins cold, whatever the thread did in between.
The first step of each kind then costs two to three times a later one, and later ones still wait for their own group's and queue's memory. With all of that warm, the same code takes under a third of the time. No one method is at fault, and the layers were not rewritten.
[What was changed](the-limit-on-six-cores.md) follows from this.

## The problem

The layers from transport to the state store take 88 µs a message, where a bare skeleton's take 12. [Two redesigns](batches-at-a-stage.md) gained nothing, and their profiles were flat. There are no hardware counters.

## The processor

A small C program, once, on one core of a busy machine of 32 (AMD EPYC, 3.06 GHz). It follows pointers in random order, and runs blocks of 13 instructions that jump in random order.

| Size | 0.25 MB | 0.5 | 1 | 2 | 4 | 32 |
|---|--:|--:|--:|--:|--:|--:|
| A load, ns | 4.5 | 4.8 | 16 | 35 | **154** | 160 |
| A block of code, ns | 1.7 | 2.3 | 3.4 | **20** | 28 | |

**The 32 MB of third-level cache are not there for us.** We take them to be the other guests'. So 88 µs are 570 lone misses, or 3,500 cold blocks of code.

| Suspect | Measured | |
|---|---|---|
| Huge pages are missing | They back all of the heap and the code cache, and none of `malloc`'s memory or the classes'. One line on each of 16,384 pages takes 56 ns with them and 221 without, so the host honours them. | No |
| Defences against speculation | An indirect call takes 2 ns, and a load passes a slow store in 1. | No |
| Calls through interfaces | Their stubs are 1.1% of a profile. | No |

## Each step, by its place in the turn

A [patch](steps-by-place-in-turn.patch) timed every message and system call. Three nodes with one thread each carried 5,000 messages a second on three cores, and the settings took turns every 1.3 s, six times.
The machine was slow that day, at 440 µs a message, and times include waits for a core. With turns of 2.2 ms:

| Step, µs | A message has | 1st in its turn | 2nd | 3rd and 4th | 5th to 8th | 9th to 16th |
|---|--:|--:|--:|--:|--:|--:|
| A send, at its leader | 1 | 21.3 | 8.2 | 7.6 | 7.2 | 6.7 |
| A receive or delete, there | 2 | 18.3 | 9.9 | 8.1 | 7.1 | 6.5 |
| An append of the state store | 2.0 | 4.8 | 3.0 | 2.7 | 2.6 | 2.3 |
| One of the stream | 1.4 | 15.0 | 8.2 | 8.1 | 8.2 | 8.4 |
| Reading a client | 3 | 4.9 | 3.0 | 2.8 | 2.6 | 2.5 |
| Writing to one | 3 | 30.1 | 19.5 | 15.9 | 14.1 | 13.5 |

A message also has 2.9 acknowledgements, half of which commit something, 0.3 heartbeats, and no notice of a commit. So a group's round carries little more than one message.

| Setting | Turns a message | The loops' µs a message | It shows |
|---|--:|--:|---|
| Turns of 2.2 ms | 0.23 | 450 | |
| The thread spins, and never sleeps | 0.22 | 447 | Sleeping is not what cools it. |
| It reads 4 MB before each turn, untimed | 0.17 | 462 | Emptying the caches adds little, so they held little. Its turns were also fewer, which hides some. |
| Turns of 4.4 ms | 0.12 | 400 | |
| Turns of 8.8 ms | 0.07 | 346 | Four times the latency saves a quarter. |

The visits with turns of 1.1 ms fell into an overload, and are left out.

## The same code, warm

The same build then had three queues on three shards, bodies of 100 bytes, turns of 8.8 ms and a closed loop of 1,024, for 15 s. So code and data were warm, and a group's round carried 20 to 35 messages.

| µs a message | The main job, as above | Warm |
|---|--:|--:|
| Three calls at their leader: routing, the engine, proposing | 27 | 7.1 |
| Appends, acknowledgements and heartbeats, with all applying and replying | 58 | 7.7 |
| For scale: six system calls for clients | 54 | 34 |

The last row suggests that the host was up to 1.6 times as quick by then. Even so, **instructions are at most three tenths of these steps.** The rest is cold memory, bodies, and rounds that carry one message.

## What gained nothing

Each node of one cluster ran another variant, on 33 shards with nearly even traffic. A figure is the samples in Java over those in ciphers, digests and clients' system calls, in percent.

| Variant | Java |
|---|--:|
| As it is | 140 |
| Twice the limits on inlining | 144 |
| Huge pages for `malloc` | 143 |

A run with less unrolling of loops was spoilt by an overloaded generator.

## What stands in the way

- **Raft's own work is too small to matter.** Three shards for 32 took it from 13.9 to 7.4 µs in an earlier profile, which bounds one section for all of a loop's groups.
- **The rest is spread over some thirty steps** of 2 to 8 µs. To halve them, each would have to touch half the lines, and that is another program.
- **Fewer waits cost what they save.** By arithmetic, links of their own for the clients' threads spare a send two of its six waits, which is worth 10 µs in longer turns. They add eight reads and writes to each turn, which is 20. They were not built.
