# Every read of the catalog comes from a local copy

**Decision.** Every node serves from its own copy of the catalog, which one feed keeps current. A read that must be current asks for a confirmed revision, and waits until the copy has it.

## The problem

Each call needs a key and a route, 300,000 times a second. Existing queues must work while the catalog has no majority,
also after a restart. Yet an acknowledged create, change or delete must hold on every node at once.

## Options

Only the last was built; the others were reasoned about.

- **Every node a Raft learner of the catalog.** The least code, but the leader would send 1,000 heartbeats every 100 ms.
- **A cache filled on demand.** A node that restarts during an outage, or meets a queue for the first time, could not serve it.
- **A copy that is polled, plus direct reads that also update it.** Two sources need a merge rule for each key, and
  markers for removals learned ahead of the poll.
- **A copy with one source.** A read that must be current asks a replica only for a confirmed revision, and waits until the copy
  has reached it. A write waits the same way. One barrier serves all who are waiting, and listings need no code of their own.

## Details that matter

- **A write names one revision, not one per key:** "none of these keys has changed since R". A per-key "expect absent"
  would let a delayed create bring back a queue that had been created and deleted in the meantime.
- **A page of changes is not a snapshot.** Pages go by each key's latest revision, so a key that was written at 5 and again at 900
  is missing from a page that ends at 500. A reader waiting for 400 would be told that its queue does not exist. So the copy's
  revision moves only on the last page.
- **Versions and subjects are the revision of the write that begins the change.** No counter is contended for, and nothing repeats.
- **Whoever meets a pending entry tells the shard itself.** Otherwise a change that was cut off between the shard and the
  catalog would close its queue for as long as the catalog was down. The price is that a pending creation cannot be moved to
  another shard, so the shard is tried first.
- **Changes go to the node's log as they arrive,** not just to the next checkpoint. A placement must be durable before a replica is dropped
  for it; otherwise a restart would find the first placement and no data, and found the group again.

Creating 3,000 tenants and 60,000 queues with `tideq bench` took 12.5 s on three cold nodes of two loops each. That is one rough run, on a machine with
a load average of 80 on 32 cores.

## What the tests missed

On real processes we grew a cluster, removed a founder and wiped two catalog replicas. The wiped nodes knew only the founders.
They could not dial the survivor, so they could not even answer it. The simulated network had hidden this, as it needs no addresses.
A new node in a cluster whose founders were all gone would have been lost in the same way.

Every question now carries its sender's address, an empty copy is filled from any node's, and the test cluster drops a message to a node
whose address the sender does not know.

## What an idle node sends

In simulation (`ScaleTest`, three zones, four shards a node), an idle node exchanged messages with at most four others, and sent 320 a second, nearly all of them heartbeats, at 60 nodes and at 999 alike. The busiest catalog replica sent 373 and 490.
