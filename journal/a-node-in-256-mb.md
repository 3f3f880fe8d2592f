# A node in 256 MB

**Decision.** A small node sets 128 MB aside for the JVM, and sizes everything from the rest. Its heap has since grown to 88 MB and [been divided into budgets](dividing-the-heap.md), which cap connections too.

## The problem

`memoryMb: 256` gave half to the heap and about a quarter to storage, as on a large node. Under light load the process
showed 205 MB resident, which looked like success. It was not: little over half of the heap can have been touched. Native memory
tracking and `smaps` put about 100 MB in things that no setting shrinks: 38 MB of mapped libraries, 26 MB of metaspace,
15 MB of compiled code, and symbols and stacks. A full heap would have passed 256 MB before any cache had filled.

## What was tried

Three nodes with TLS, each held to one core, at 1,000 messages a second over 3,000 queues for 40 s. The machine was
overloaded by other work, and each row is one run.

| Settings | At the start | Peak | Notes |
|---|---|---|---|
| 128 MB heap, caches sized from 256 MB | 166 MB | 218 MB | |
| 88 MB heap, one malloc arena, the same caches | 147 MB | 238 MB | This run had a 5.6 s stall, whose cause was not found. |
| 80 MB heap, one arena, caches sized from 128 MB | 139 MB | 191 MB | Kept. |

The second row taught the most. A smaller heap gave a higher peak, probably because the stall filled the buffers. So the figure
to design for is the one under overload, and the kept settings were also run with twice the load that the nodes could
carry, with half-megabyte bodies, and with a backlog. [The last section](#the-peaks) has those peaks.

## The choice

A small node sets 128 MB aside and sizes everything from the rest. One subtraction reaches every cache and buffer, since
all are fractions of one figure. Large nodes are left alone, because the log cache is rounded down to a power of two,
and the same subtraction would have halved it at 4,096 MB.

Bouncy Castle's jar is signed, and the JVM keeps a signed jar's manifest once it is opened. Nodes therefore read ordinary
keys with the JDK alone. That change went in with the last row, and was not measured by itself.

## What is left

Connections are not capped by `memoryMb`. Dedup keys were not either, but [now are](dedup-table.md#the-cap). No run lasted the five minutes that fill the dedup window, and
none had more than 10,000 queues.

## The peaks

Peak resident memory (`VmHWM`, the largest of three nodes) with `memoryMb: 256`, TLS on, 32 shards, and each node held
to one core with `taskset` on a busy 32-core machine. One run each; every run passed the load generator's checks.

| `tideq bench`, on a build with a heap of 80 MB | Peak |
|---|---|
| None: just started | 139 MB |
| `--queues 3000 --rate 1000 --size-spread 1 --duration 40s` | 191 MB |
| `--queues 3000 --mode fill --messages 300000 --size 100 --batch 10 --rate 6000` | 216 MB |
| `--queues 20 --rate 120 --size 500000 --body random --batch 2 --duration 6s` (some calls refused and retried) | 217 MB |
| `--queues 10000 --rate 5000 --duration 10s` (about twice what the nodes could carry) | 225 MB |
