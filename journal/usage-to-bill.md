# Usage to bill

**Decision.** Stored messages are read off the streams' sequence numbers, and calls are counted by each loop and kept in the node's log. Both go to the catalog in writes that also move a mark, so nothing is counted twice. Past days lie in the catalog's pages, and on no heap.

## The problem

Over one rolling restart of format 8, the tenants' counter in the metrics gave 2,286 for 3,043 sends. It lived in memory, included refused calls, and had no bytes out.

## Counting messages

| Option | Why not |
|---|---|
| In the gateway, as it answers | A retry is answered twice and stored once, and a crash loses counts. |
| A counter for each account, raised as an entry is applied | Exact, but one more row and cache miss for every send on three replicas, and a new kind of entry to begin it. |
| **The difference of a subject's last sequence number between two readings** | Chosen. The stream has that number already, so a send pays nothing. |

The price is that a message falls into the hour of its reading, and that dead letters and topics' copies count as sent.

Two cases took the thought. A queue can come and go between two readings, so the write that ends a deletion leaves a row for each part, and the meter removes it with the last count.
And a subject with no mark may be new or old: one that an orphan brings back has been billed in a history that the catalog no longer has. It is new only if its revision is later than the shard's last reading. A shard's very first reading has no such revision, and goes by the queue's age.

## Counting calls

Writing to the catalog every few seconds would have been simplest. But every node gets every write, which grows with the square of the nodes, and a crash in an outage of the catalog would lose it all. So a node saves its counts in its own log every 4 s, and writes them out less often the larger the cluster is.
A batch is numbered when it opens. Numbered as it is sent, one that came back on an old disk would be sent again under a new number.

## Where rows lie

| Option | Why not |
|---|---|
| A table of the catalog, as all others | 3,000 tenants have 3.2 million hours in 45 days, on every node's heap. |
| In the shards' state stores | New commands for the engine, a new kind of loss, and nothing in the catalog's backup. |
| Each node adding to the tenants' own rows | All nodes would contend for every row. |
| **Open rows by node, which the leader moves to a row for each tenant and day** | Chosen. The days are entries that no table shows, so a node keeps them only in its pages. |

Days are dropped by their number, since a clock that jumped a year ahead would otherwise delete every bill.

## With 3,000 tenants and 60,000 queues

One node of `tideq dev` with 8 shards shared three cores with its client and with a build. Each call was made 200 times in a row, in one run, with one hour of usage. Nothing was timed with 45 days of it.

| Call | p50, ms | p99, ms |
|---|---|---|
| `CreateAccessKey`, `CreateRole`, and `UpdateAccessKey` and `DeleteAccessKey` without their wait for the next second | 2.5 to 3.3 | 9 to 17 |
| `ListAccessKeys`, `GetAccessKeyLastUsed` | 0.5 | 3 to 6 |
| `AssumeRoleWithWebIdentity`, with RSA | 2.4 | 14 |
| `GetUsage`, a tenant's own | 1.6 | 15 |
| `GetUsage`, a page of 256 tenants | 7.8 | 35 |
| `DescribeTenant` | 7.3 | 33 |
| `ListTenants`, a page of 1,000 | 15.8 | 34 |

The last two then decoded every shard's marks for the stored bytes, on a loop that also serves clients. `tideq usage --csv` took 3.6 s for all tenants.
Each queue got one message, and 60,001 were billed over all tenants. `tideq dev` sends one of its own as it starts.

## Checks

The simulator's seeds with gateways have a tenant that knows how many messages it has stored, some in queues that it deletes amid the faults. `sent` must equal that, and `calls` must not exceed the attempts that may have succeeded. Twenty seeds billed 1,016 messages exactly.

The meter is the first thing that writes the catalog beside every test. `InterruptedChangeTest` took its write for the first of the change under test, and killed the node too early. It now counts only the change's own.

## What the main job pays

Three nodes shared three cores with the generator: 3,000 tenants, 60,000 queues, 2,000 messages a second for 70 s. One profile, with a sample about every 4 ms. Its 33,976 samples include the generator's set-up, so the times say more than the shares.

| Code | Samples | Share | Grows with |
|---|---|---|---|
| `Billing`: counting, and handing on | 45 | 0.13% | Calls, and tenants in use |
| The quotas' purses and buckets | 9 | 0.03% | Calls |
| The meter: reading shards, and writing rows | 153 | 0.45% | Queues, and not calls |

So the meter took about 0.3% of a core on each node, whatever the load. The first two came to about 1.5 us a message, with cold caches and most of the handing on in it. No build without them was timed.

## Each call, on three nodes

The same cluster just afterwards, idle. One run from Python, of 100 calls each unless said, with a few minutes of usage and history.

| Call | Median, ms | Slowest, ms |
|---|---|---|
| `CreateAccessKey`, `CreateRole`; `CreateAdminKey` (5) | 5.0 to 5.4 | 11 to 30 |
| `ListAccessKeys`, `GetAccessKeyLastUsed` | 1.0 to 1.2 | 5 to 7 |
| `UpdateAccessKey`, `DeleteAccessKey`, `DeleteRole`, and `RemoveTenant` later or at once (8 each) | 1,000, which is their wait for the next second | 1,129 |
| `AssumeRoleWithWebIdentity`, with boto3 | 4.5 | 153 |
| `GetUsage`: a tenant's own; a page of 256 | 2.2; 16 | 12; 33 |
| `DescribeTenant`; `ListTenants`, a page of 1,000 | 1.8; 6.5 | 17; 16 |
| `SetQuotas`; `ResumeTenant` (30) | 3.6; 3.7 | 13; 12 |
| `SuspendTenant` (30); `RevokeAdminKey` (5) | 17; 20 | 36; 40 |
| `ListMetrics` of 20 queues; `GetMetricStatistics` | 2.1; 2.1 | 14; 20 |
| `GetMetricData`: 140 queries of 20 queues; 500 queues, with boto3 (20) | 7.4; 52 | 27; 87 |

`tideq usage --csv` took 1.6 s, and `tideq tenant list --by-queues` 5.2 s. The sum of stored bytes is now kept until a mark changes, so `DescribeTenant` and `ListTenants` no longer decode every shard's.
