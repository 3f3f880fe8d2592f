# The runs of 0.3.0's features

**A record** of the single runs from which [Performance of features](figures-of-0.3.0.md) quotes.

## Fair queues

From one run of `benchmarks/fair.py`: three nodes on 14 cores of a shared machine, 10 million one-byte messages of one group, and then one of another. boto3 takes one message a receive.

| The quiet message came | In receive |
|---|--:|
| When none had been received before | 4 |
| Later | 2 |
| After the leader was killed | 2 |
| After all nodes were killed and restarted | 2 |

## Long delays

Each is from one run of `benchmarks/delays.py`: three nodes and one shard on a shared machine, with one-byte bodies. **The goal of 100 million was not run,** for lack of disk.

| `hold 20000000`, on 14 cores | No delay | Delays of 1 to 14 days |
|---|--:|--:|
| The leader's live heap | 142 MB | 124 MB |
| From the leader's death to an exact count | 0.24 s | 0.31 s |
| From a restart of all nodes to an exact count | 10.3 s | 7.6 s |

| `wake`, with all cores busy with other work | |
|---|--:|
| Lateness of ten messages, after three killed leaders, three paused ones and 30 s without a majority | 0.87 to 0.90 s |
| A million that are due at once, and lie together, are all visible within | 2 s |
| A neighbour's sends in those 2 s, p99 and slowest | 19 and 62 ms |
| The same before | 79 and 270 ms |

## Search

From one run of `benchmarks/search.sh` for each column: three nodes, one shard and the generator on 16 cores of a machine whose disk was shared. The queue held a million encrypted messages of 4 KB, and the times include the command's start.

| Seconds to search them all | JSON bodies | `--body random` |
|---|--:|--:|
| By text, twice | 15.2, 15.5 | 11.8, 11.7 |
| By attribute | 9.0 | 8.6 |
| By text, while the leader was killed | 17.7 | 11.8 |
| By text, beside 5,000 messages a second on the same shard | 20.2 | 13.1 |

In the second run the search raised those sends' median from 1.0 to 2.5 ms, and their p99 from 7 to 14 ms.

## Import and export

From one run of `benchmarks/transfer.sh`: 200,000 messages of 4 KB, with three nodes and the command on 16 cores of a machine whose disk was shared. Every message was there once at the end.

| Seconds | Undisturbed | Resumed, after a node and the command were killed |
|---|--:|--:|
| Queue to file | 11, 20 | 31 |
| File to queue | 34 | 35 |
| Queue to queue | 13 | 31 |

A distant endpoint needs more `--workers`. A FIFO group moves one message a call.

## Tenants' scrapes

From one run of `benchmarks/scrapes.py`: three nodes, 32 shards and the generator on 16 cores of a machine whose disk and caches were shared.

| One tenant's scrape, six times | Milliseconds |
|---|--:|
| 20 queues | 19 to 87 |
| 60,000 queues | 1,430 to 1,940 |

| The main job at 10,000 messages a second on 60,000 queues, four windows of 10 s | Cores, mean | Range |
|---|--:|--:|
| No scrapes | 4.99 | 4.52 to 5.28 |
| 6 a second: three nodes' part of a 27-node cluster's | 5.06 | 4.52 to 5.57 |
| 50 a second: all 3,000 tenants each minute | 5.17 | 4.60 to 5.51 |

## A node for tests

From `benchmarks/ephemeral.py`: three runs with the example's three queues, on four cores of a busy 32-core machine.

| | Target | Runs |
|---|--:|--:|
| From the command to `ready` | 3 s | 1.71, 1.94, 2.58 s |
| Most resident memory, after 2,000 messages of 4 KB | 256 MB | 148, 147, 147 MB |
| Deleting a queue and creating it again, slowest of 20 | 100 ms | 35, 53, 73 ms |
