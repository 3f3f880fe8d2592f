# The figures of 0.3.0, and of early builds of 0.4.0

**A record.** The manual gave these until [the final timing of 0.4.0](figures-of-0.4.0.md), which had no time to repeat most of them. The rebuild, the drain and the backups were measured on early builds of 0.4.0.
[Faults and overload](stress-old-against-new.md) and [other queues](peers-in-0.3.0.md) have their own entries.

## Performance on one machine

Three nodes on 21 cores carry about **74,000 messages a second** in single calls. A message is 4 KB of JSON that is sent, received and deleted, with TLS and encryption.
Each step is synced on two of three replicas. Traffic is uneven (Zipf), over 60,000 queues of 3,000 tenants.
Figures such as "74; 72; 74" are three runs.

| Work | Thousand messages/s | CPU a message, µs | Send p99, ms | Goal, against 0.2.0 |
|---|---|---|---|---|
| A steady load: three nodes' share, if 27 carry 150,000 a second | 17 | 358; 242; 229 | 22; 16; 16 | Half the CPU: **missed,** 41% less |
| Three times that | 50 | 262; 253; 248 | 345; 219; 105 | p99 of 20 ms: **missed** |
| Saturated | 74; 72; 74 | 225; 235; 229 | 25; 26; 29 | 1.3 times the messages a core: **missed,** no gain |
| Batches on one queue | 65; 53; 57 | 124; 137; 128 | 30; 32; 32 | 1.5 times the rate: **missed,** 1.2 |
| Single calls on one queue | 35; 33; 32 | 245; 254; 270 | 10; 12; 13 | **A sixth slower** |

A busy node spends latency to save CPU. The median send takes 1.7 to 2.0 ms at 100 messages a second, and 8.5 ms at 17,000.

At 50,000 a second the load generator [fell behind by itself](what-is-left-in-the-tail.md#at-50000-a-second-on-a-quiet-machine). With two more threads, one run of ten minutes on a slightly earlier build had a send p99 of 14 ms.

For other work at 17,000 a second, the goal was 1.5 times as many messages a core as 0.2.0:

| Work | CPU a message, µs | Gain |
|---|---|--:|
| Standing long polls | 235; 227; 211 | 1.75 |
| FIFO | 211; 264; 228 | 1.72 |
| Mixed sizes | 290; 245; 267 | 1.55 |
| Attributes | 267; 265; 278 | 1.53 |
| The Query protocol | 259; 274; 276 | **1.44** |
| A backlog read from disk | 326; 316; 307 | **1.11** |

### Method

The runs are of build `f1852861`, and took turns with [those of 0.2.0](figures-of-0.2.0.md). CPU is that of all three nodes, and every message was checked. `benchmarks/cost.sh` has the same loads.

The nodes and the generator shared one 32-core virtual machine, whose host withheld cores during the first run. After the first three rows, each load was timed for only 4 to 9 s, on at most 6,000 queues.

## Performance of features

Each figure is from one run of a script in `benchmarks/`, with three nodes on 14 or 16 cores of a shared machine, unless it says otherwise. The journal has the costs of [topics](topic-costs.md) and [encryption](encryption-at-rest.md).

- **Search** (`search.sh`, two runs). A million messages of 4 KB take 12 to 16 s by text, and 9 s by attribute. Beside 5,000 messages a second on the same shard it took 13 and 20 s. In the run that timed them, their p99 rose from 7 to 14 ms.
- **A deep backlog** (`backlog.py`, on 32 idle cores and one disk). 2.2 million messages of 4 KB took 1.01 times their stored size. A wiped node voted after 8 s, and fetched 440 MB a second, or 352 beside 15,000 messages a second, **whose p99 rose from 13 to 111 ms.** A drain of 20,000 a second took one read for 21 messages, and raised the p99 of 30,000 others from 57 to 238 ms.
- **Import and export** (`transfer.sh`). 200,000 messages of 4 KB took 13 s between queues, 11 and 20 s to a file, and 34 s from one.
- **Fair queues** (`fair.py`). Behind 10 million one-byte messages of one group, another group's came in the fourth receive. After a failover or a full restart it came in the second.
- **Long delays** (`delays.py`). With 100 million one-byte messages waiting on three separate machines, the leader's heap was 205 MB and a failover took 0.36 s. With no delays, those were 186 MB and 0.32 s. A million that were due at once were visible within 2 s.
- **A tenant's metrics** (`scrapes.py`). A scrape takes 19 to 87 ms for 20 queues, and under 2 s for 60,000. When 3,000 tenants scraped each minute, the nodes used 5.17 cores in place of 4.99.
- **A node for tests** (`ephemeral.py`, three runs on four cores). It is ready in 1.7 to 2.6 s, and uses 148 MB. Deleting a queue and creating it again took at most 73 ms.

### Backups

| | Measured | Method |
|---|---|---|
| CPU | 2.9% of the node's profile. Whole runs took 218, 220 and 227 µs a message with it, and 200, 219 and 215 without. | `RATE=4000 BENCH_ARGS="--body random" backup.sh`: one node on two cores of a busy machine, off and on in turn |
| Send p99 | 12 to 15 ms in the middle second, against 10 to 17. In the worst second 57 to 270 ms, against 15 to 54. | The same. The store shared the generator's one core. |
| Upload | 2.1% of the bytes sent | The same, with bodies that do not compress |
| Restore | 2.4 GiB in 11 to 20 s, start included, and at most 500 MiB in one second. CPU is the limit: the store alone took 1.1 to 2.2 s. | `backup restore` of one node from MinIO, both on three cores of a busy machine, four runs |
