# Staging the turn

**Decision.** A turn takes its peers first. It then reads a ration of clients, many at a time, serves them, and writes all answers back to back. Plain reads and writes pass Netty's pipeline by,
also under TLS. The log's writer lingers with the loops, and nothing lingers while one shard has most of a node's work. epoll stays. [Threads and links](../docs/internals/threads.md) has the rules.

## The problem

After [the rebuild](rebuilding-the-data-path.md), a third of a message's CPU was the kernel's and a tenth was `transport`'s own. Each request was served between two reads, and each answer written in the midst
of other work, so the kernel's code and ours kept pushing each other out of the caches. Votes and appends waited behind every ready client, for seconds in a retry storm.
At 17,000 messages a second we took 406 µs against the skeleton's 128. One busy queue had lost a seventh of its rate.

The simulator could show none of this: it has no sockets, threads or caches.

## How to get between epoll and Netty

Only the last was built.

| Option | Why not |
|---|---|
| A second epoll for clients, nested in Netty's | Every packet would wake two, at its sender's cost. |
| Our own epoll for all channels | Netty's channels need parts of its handler that are not public. |
| Few events for each `epoll_wait` | A vote would queue in the kernel behind 30,000 clients. |
| Leave events for the next turn, level-triggered | Every turn would pay for every socket that waits. |
| **Wrap each client's handle, with edge triggers and a line of our own** | Netty keeps the rare cases, and after each the edge is armed again. |

A socket that waits in the line keeps the arrival time that held when epoll found it, so [a late read does not make a call younger](suspended-machines.md).
`ClientSocketTest` catches the planted bug `waiting-socket-looks-new`.

## What each change gained

Hosts drift by a fifth within minutes. So from the third row on, a switch was flipped every 3 to 6 s in one running cluster, and the figure is the servers' CPU over the generator's in those seconds.
On 8 cores that still varies by 3%. Those are 10 or 12 visits of 2 s each, with 6,000 queues; on 32 cores, two of 3 s, with 60,000.

| Change | Where | Without | With | Kept |
|---|---|--:|--:|---|
| Staged reads and writes, past the pipeline | 8 cores, closed loop; µs in sends, reads, epoll and `Connection`, three pairs on a slow host | 108, 106, 94 | 80, 81, 82 | Yes |
| The same under TLS | 8 cores, two pairs; CPU over the generator's | 2.99, 2.90 | 2.89, 2.50 | Yes |
| No acknowledgement of its own after a slow answer | 8 cores, closed loop | 2.47 | 2.34 | Yes |
| One reading of the clock for each task or frame | The same; and at 6,000 a second | 2.44; 3.85 | 2.34; 3.60 | Yes |
| 64 reads and then their work, not one and one | 8 cores, closed loop | 2.39 | 2.34 | Yes, though within the noise |
| A ration of 1 ms, or of 20, for one of 3 | The same | 2.34 | 2.68; 2.32 | 4 ms |
| io_uring for the writes; for the reads too | The same | 2.34 | 2.37; 2.41 | No |
| io_uring for both | 8 cores at 6,000 a second; 32 cores, closed loop | 3.60; 2.18 | 3.59; 2.11 | No |
| Answers also before the clients are read | 32 cores, 17,000 a second | 1.73 | 1.74 | No |
| Syncs 1.5 ms apart | 32 cores, closed loop | 2.18 | 2.17 | No |
| Turns of 1 ms | The same | 2.18 | 2.05 | No: it cost 5% of the rate. |

**The acknowledgements** showed as 12.6 µs of sending inside `recv`. Once an answer has taken 40 ms, Linux stops waiting for one to carry its acknowledgement, so every call after a long poll
cost a packet more. One `setsockopt` undoes that. A client that writes a request in two parts under Nagle's rule would then wait 40 ms, so it is done only after a request that came in one read.

**io_uring** was one `io_uring_enter` for a round's reads or writes, none of which could block. The cost is inside the calls: on loopback a send runs the receiver's TCP too.
At best 3% does not pay for a second path, which many containers forbid.

**The clock** [had been rejected](threads-that-follow-load.md#a-clock-for-each-step), since a pause in mid-turn would date a later call too early. It is safe if it is read again after every input.

## CPU at 17,000 a second, on 32 cores

| Threads a node | Turns at least, ms | Syncs at least, ms apart | CPU, µs | Of which kernel | Send p99 of the median second, ms |
|--:|--:|--:|--:|--:|--:|
| 3 | 0.3 | | 365 | 165 | 3.8 |
| 3 | 0.6 | | 306 | 137 | 5.7 |
| 2 | 0.3 | | 303 | 140 | 4.1 |
| 2 | 0.3 | 0.6 | 283 | 120 | 4.1 |
| 2 | 0.3 | 1.0 | 280 | 121 | 4.5 |
| 2 | 0.5 | | 277 | 128 | 5.5 |
| 2 | 0.5 | 0.8 | 262 | 106 | 6.0 |
| 2 | 0.8 | | 248 | 108 | 7.7 |
| 1, which is 97% busy | 0.3 | | 200 | 86 | 12.7 |

A thread fewer and rarer syncs are nearly free; longer turns are not. A send waits for six or seven turns, but for one sync. So turns stay at 0.3 ms, and syncs are 0.75 ms apart.

The scaler had kept a third thread, since three that are 52% busy seemed too much for two. But two were only 69% busy: a thread's own turns go with it. It now counts on that.

## One busy queue

`--queues 1 --tenants 1 --window 512` on 32 cores, one visit of 3 s each. `ff4eea3` gave 35,000 a second at 252 µs.

| Threads | Lingering | Messages a second | CPU, µs | The shard's thread is busy |
|--:|---|--:|--:|--:|
| 2 or 3, as the scaler chose | Yes | 29,400; 29,900 | 178; 172 | 62% |
| 3 | No | 30,100 | 176 | 67% |
| 4 | Yes | 37,000; 34,800 | 182; 196 | 61 to 68% |
| 4 | No | 42,700; 38,000 | 186; 184 | 62 to 70% |
| 7 | Yes | 35,000; 37,300 | 244; 247 | 63% |
| 7 | No | 40,300; 40,700 | 241; 233 | 78 to 89% |

Both suspects were guilty, and neither alone. No thread is full: the window's messages travel as a few lumps, each of which waits at every thread, so a scaler that looks for full threads never acts.

We first wanted to detect the lumps, by how much of a thread's time goes to long turns. But a fixed load on a noisy host looks just the same, and would have lost its lingering.
So the sign is the cause: one loop gets 80% of the bytes that are sent to shards. With two loops, on 8 cores, not lingering gained nothing, so it takes three.

## The result

Defaults on 32 cores, at `8e2e642`, which also has that day's work on other layers. The builds alternated, and the host grew quieter from one run to the next.

| | `ff4eea3` | `8e2e642` |
|---|---|---|
| One queue: messages a second | 39,400; 36,200; 39,900 | 42,400; 46,600; 50,300 |
| Its CPU, µs | 253; 248; 232 | 203; 192; 182 |
| 17,000 a second: CPU, µs, and send p99, ms | 702 and 9.9 | 379 and 5.1 on three threads; 286 and 5.1 on two |
| The same with TLS | | 389 and 4.6 on three threads |

One queue is no longer slower, but not twice as fast either: its shard's thread is now 83 to 89% busy. At 17,000 a second the cost turns on whether two threads will do.
They fill with small turns, so three were 66% busy on the slower host, and the scaler cannot know that two would have coped. We did not raise its 80%, since that is also what a failover draws on.

## What is left

One profile of the closed loop on 8 cores, at 180 µs a message. The kernel took 67 of those, and `transport` with `Connection` 16.

| Item | µs | Its floor, and why |
|---|--:|---|
| Three sends to clients | 34 | About that. On loopback over half of a send is the client's own TCP, and waking it. Only pipelining makes them fewer. |
| The log's write and sync, and its writer's waits | 10 | Two or three trips to the device a batch, each about 35 µs. It falls with larger batches; spacing them further gained nothing here. |
| Reads, of clients and links | 7 | One for each request and frame. |
| Sends to peers | 6 | One for each peer and turn. |
| Interrupts, faults and switches | 6 | Not examined. |
| epoll and lingering | 5 | One look for each request. Edges took about a third off. |
| `transport` in user code | 14 | No method has over 1.3. Copies and checksums of frames are about 3, and Netty's path for links 2. Fetching a round's sockets together took `ClientSocket`'s reads and sends from 2.2 to 1.4, on a host that was a tenth faster. |
| TLS, on clients and links, in another run | 27 | BoringSSL has 19: 5 for the links, which carry more bytes, and 14 for six small records of clients. So we take most of it to be misses on each connection's state. Netty's engine has 5, and its handler on links 3. |

At 8,000 a second on that machine the same items are about 265 of 500 µs, and all but the clients' reads and sends follow the number of turns and syncs.
