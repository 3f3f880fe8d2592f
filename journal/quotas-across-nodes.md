# Quotas and keys without a shared counter

**Decision.** No quota has a shared counter. Rates and connections count on each node, queues are counted from the node's copy of the catalog, and stored bytes are measured afterwards.

A tenant can call any node, and the catalog is off the data path. An exact cluster-wide quota would put a round trip, or
a lease protocol, on every call. The options here were reasoned about, not built, except the chosen ones.

| Quota | Rejected | Chosen |
|---|---|---|
| Rate | The quota divided by the number of nodes refuses a tenant that is under it but talks to one node. Gossiped counts need traffic between all pairs. | The whole quota on each node. It never refuses too early, and fair sharing, not the quota, is what protects neighbours. |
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
