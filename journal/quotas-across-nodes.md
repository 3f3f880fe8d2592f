# Quotas and keys without a shared counter

**Decision.** No quota has a shared counter. One node steers a share of each rate and of the connections for all the others, queues are counted from the node's copy of the catalog, and stored bytes are measured afterwards.

A tenant can call any node, and the catalog is off the data path. An exact cluster-wide quota would put a round trip, or
a lease protocol, on every call. The options here were reasoned about, not built, except the chosen ones.

| Quota | Rejected | Chosen |
|---|---|---|
| Rate | The quota divided by the number of nodes refuses a tenant that is under it but talks to one node. Gossiped counts need traffic between all pairs. | At first the whole quota on each node, and now [a steered share](#rates-for-the-cluster). |
| Connections | Binding a socket to its first tenant: a proxy, and our own benchmark, carry many tenants over one. | A connection counts for its last user, and one too many is closed after its answer. Refusing the call would punish a tenant for a proxy's idle pool, and closing an idle connection could cut off another tenant's call. Only calls under way lead to refusals. |
| Queues | A counter in the catalog makes all of a tenant's creations conflict, and one tenant may create 60,000. | A count from the node's copy, with a barrier before a refusal. Races can overshoot. |
| Stored bytes | Per-tenant totals in each shard: the stores would have to know tenants. Scanning all queues: an idle cluster would never rest. | The catalog's leader sends ordinary count calls for tenants that have a limit, and writes one flag when it is crossed. The price is that there is no default limit. |

**Refusing early without being fooled.** Before the body is hashed, a request has only claimed a key. So the rate is
*checked* before the signature and *charged* after it. A forger can learn that a key is being throttled, and nothing else.

**Secrets are sealed in the gateway**, not in the catalog. Then no layer below can leak one, the core needs no source of
nonces, and replays stay exact. Each loop keeps opened keys in a map, stamped with a counter that any change of a tenant or
key raises, so a revocation needs no message of its own.

**Removing a tenant** races with `CreateQueue` on a node whose copy is behind, and a write is conditional only on the keys
that it changes. So the account keeps a tombstone, the catalog's leader deletes any queue that turns up under one, and the
account cannot be reused while it has queues. Key changes rewrite the tenant's entry, so those conflict with a removal.

**A prefix and move tasks.** A task with no destination returns each message to its source, which can be any queue,
even one that no longer names this dead-letter queue. The engine knows no names, so such a key must give a destination.

**Cost.** A throw-away loop over the key look-up, the quota checks and the limiter, with 3,000 tenants chosen evenly and real
clocks, took 171 to 214 ns of thread CPU a call once warm. That is on one thread with warm caches: it leaves out the
contention of several loops on one tenant's two counters, which was not measured.

## Rates for the cluster

With the whole quota on each node, a quota of 20 a second admitted 60 on three nodes, and could admit 540 on 27. That cannot be sold. It had to hold within a fifth, through the catalog's outage, at 1,000 nodes, and at no cost to a call.

| Option | Why not |
|---|---|
| Leases of tokens from an owner | A node with none must refuse or wait. With 20 a second on 1,000 nodes nearly every call meets such a node. |
| Counts in the catalog | It needs a majority, and every node gets every write. |
| An owner for each tenant, by hash | Every node then talks to every other: a million messages a round. |
| A shared debt, with all nodes refusing while it is high | Right on average. But each time it opens, every node lets its whole quota through for a round, and then all are shut for seconds. |
| A shared chance of refusal | A refusal is held for 200 ms and a success takes 2, so a client's demand depends on the chance. Near 0.9 the admitted rate moves ten times as fast as the chance does, and no one gain suits both kinds of client. |
| Water-filling from each node's demand | A node that sees a call every 25 s has no demand in most rounds. |
| **One share for all nodes, steered by the sum that they admit** | Chosen. The sum never moves faster than the share, whatever the clients do. Use is counted in seconds of quota, so the arbiter needs no catalog. |

Only the last was built. The others were reasoned about.

**Runs.** The real buckets and arbiter, with random arrivals and one seed. Each cell is what was admitted, in quotas, in steps of 1 s, or of 4 s on 1,000 nodes.

| Nodes, of which called | Quota | Asked | First steps | From the 15th |
|---|---|---|---|---|
| 3, 3 | 20 | 50 | 4.45, 0.75, 0.90 | 0.90 to 1.00 |
| 3, 1 | 20 | 5 | 2.00, 1.00, 1.00 | 1.00 |
| 27, 27 | 20 | 3 | 3.35, 3.20, 0.70 | 0.55 to 1.20 |
| 27, 27 | 2,000 | 1.3 | 1.3 for seven, 0.74, 0.76, 0.90 | 0.97 to 1.01 |
| 27, 27 | 2,000 | 50 | 18.29, 0.71, 0.85 | 0.90 to 0.91 |
| 1,000, 1,000 | 100 | 3 | 3.12, 3.00, 2.27, 1.42, 0.88 | 0.85 to 0.95 |
| 1,000, 1,000 | 5,000 | 3 | 3.00, 2.77, 1.01, 0.65, 0.74 | 0.90 to 0.91 |
| 1,000, 10 | 5,000 | 20 | 9.94, 0.88, 0.66, 0.76 | 0.90 |

The 0.90 is the first burst being repaid. Were it forgiven, bursts with pauses would each get every node's whole quota.

**Two mistakes.**

- The share's floor was first 0.6 of an equal share of *all* nodes. A flood on 10 of 1,000 fell to 0.09 of its quota, and took 40 s to come back. The floor now counts only the nodes that the tenant has called: 0.66 at worst.
- A loop pays ahead, and lets a call in while it has anything left. For bytes, 43 prepaid ones let a call of 4 KB in, whose payment bought 43 more: the quota held nothing. The unit test's quota was too small to prepay. The simulator found it in three seeds of its first 24. Nothing is now paid ahead into debt.

**On five real nodes,** with a quota of 40 a second and eight waiting clients on each. One run, without the first three seconds of each case, in which up to 294 came in one.

| Case | Admitted a second |
|---|---|
| Format 8, and until finalizing | About 200 |
| All five | 35.9 |
| Then one alone, from its sixth second; 10, 22 and 32 in its first three | 36.6 |
| A quota of bytes that is worth 40 sends | 36.6 |
| The arbiter is killed | 40.1, and at most 46 in a second |
| The catalog has no majority | 37.6 |

**Cost,** in the same model, with 1,000 nodes, 3,000 tenants and 450,000 calls a second spread evenly, which is the worst spread. One run on a shared machine; the times leave out the links, and the model's caches are cold.

| Every tenant | Reports a second | To the arbiter | From it | Its core | Each node's |
|---|---|---|---|---|---|
| Has the default quota | 0 | 0 | 0 | 0 | 0 |
| Uses 15% of its quota | 500 | 4.7 MB/s | 4.5 KB/s | 12% | 0.02% |
| Asks for 150% | 500 | 4.2 MB/s | 12 MB/s | 14% | 0.12% |

If that ever matters, small uses can be sampled: keeping each with a chance in proportion to its size bounds a tenant's entries in a round, whatever the number of nodes.

On three real nodes with the main job at 2,000 messages a second, the purses and buckets had 9 of 33,976 samples: [the profile](usage-to-bill.md#what-the-main-job-pays).

**Connections** were first left to each node, on the ground that they guard its own memory. But budgets do that, and a quota of 100 that allows 2,700 is no quota. What is open at the end of a round counts as spent for that round, and the same arbiter steers it. A long poll does not end when the share falls, so a swing was feared. With three times too many workers, the model's mean was 0.90 of the quota for calls of 20 s, and 0.99 to 1.00 for those of 2 s or less. On three real nodes, 90 workers with boto3 had 28.1 polls under way for a quota of 30.

## How soon a flood is held

`RateArbiterTest` runs the real buckets and arbiter under random arrivals. On 3 or 27 nodes a flood is held after 1 to 2 s, and meanwhile can get two seconds' quota from each node that it calls. On 1,000 nodes it is held after 4 to 16 s, and meanwhile can get the whole quota from each.
A tenant that is only a third over is held after 7 s on 27 nodes. One that then moves all its calls to a few nodes gets less than its quota for about 15 rounds.
