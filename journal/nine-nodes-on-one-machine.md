# Nine nodes in three zones on one machine

**Decision.** `bin/stress` gives each node a network namespace, and routes packets between zones through a small relay on a tun device. One generator stays warm through all cases, and is steered by a file.

## The problem

The collapses on 27 machines needed TLS, tens of thousands of connections, and faults that hit clients as well as peers. The fault tests' proxies end TCP, so they show no retransmission, and never touch clients. Our kernel has no `netem`.

## What was tried

On 14 cores: one for each node, one for the relay and four for the generators.

| Tried | Result |
|---|---|
| A new generator for each case, with a ramp of 10 s | The cold JVM stalled, dialled, and began each case with a backlog of over 100,000 messages and calls of 8 s. |
| One generator, and `--changes` | A case begins 3 s after the last, at a p99 of about 25 ms. Messages are checked once, at the end. |
| A relay for each zone, all on one core | 85% of that core at 19,000 messages a second. One relay takes 65 to 85% at 16,000, so the gain is small. |
| A fault's relay on that core too | It filled the core, and healthy nodes' round trips rose from 5 ms to over 30. It now runs beside the generators. |
| Clients in the router's namespace | A slow link lost all its packets to clients, and looked like a balancer that spared the node. Turning `ip_early_demux` off mended that. |

## What to distrust

- The ceiling was 26,000 to 32,000 in closed loops, and up to 40,000 with a backlog. The generators' cores are full there too, so it is a floor for the nodes.
- Round trips between nodes measure 4 to 5 ms under load, with both loops' waits, where 2 are asked for.
- When `late` is high and the generators' cores are full, the run measures the generator.
- A case leaves traces in the next, such as a node's [probation](slow-nodes.md#flapping).

## Through HAProxy

One run with `--haproxy` at 5,000 messages a second. HAProxy shared the generators' four cores, and the idle polls went past it. Every message passed its checks. The causes were not traced.

| Case | Result |
|---|---|
| One node with 20 ms each way | HAProxy drained it, and the p99 was 70 ms against a calm 45. As it came back, all calls slowed for 4 s, clients dialled 3,500 connections, and the slowest call took 15 s. |
| A zone cut off for 15 s | 38% of the rate in the worst 5 s, with the nodes half idle. Sends took up to 16 s. |
| 30,000 a second for 15 s | About 7,500 a second, with no election and no new connections. |
