# A node in 256 MB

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
carry, with half-megabyte bodies, and with a backlog. [Deployment](../docs/deployment.md#memory) has those peaks.

## The choice

A small node sets 128 MB aside and sizes everything from the rest. One subtraction reaches every cache and buffer, since
all are fractions of one figure. Large nodes are left alone, because the log cache is rounded down to a power of two,
and the same subtraction would have halved it at 4,096 MB.

Bouncy Castle's jar is signed, and the JVM keeps a signed jar's manifest once it is opened. Nodes therefore read ordinary
keys with the JDK alone. That change went in with the last row, and was not measured by itself.

## What is left

Connections are not capped by `memoryMb`. Dedup keys were not either, but [now are](dedup-table.md#the-cap). No run lasted the five minutes that fill the dedup window, and
none had more than 10,000 queues.
