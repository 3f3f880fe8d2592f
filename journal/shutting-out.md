# Shutting out keys and nodes

**Decision.** A gateway ends the long polls of a key that stops working. A shard's leader judges each call's key too, when its copy of the catalog
is at least as new as the gateway's. Nodes gossip the revision of the latest change of access, and one that is behind borrows a peer's copy.
A removed node is told so in the greeting, and gets no message.

## The problem

- A long poll's key was checked after the claim. On real nodes, a key revoked four seconds earlier claimed an order and hid it for 12 hours.
- Links asked only for the cluster's secret. A removed node that was started again fetched a key made after its removal, and served it.
- A copy had one source, the catalog. A node that missed a revocation accepted the key for as long as the catalog was away.

## Options for a node that is behind

Only the last two were built. The others were reasoned about.

| Option | Verdict |
|---|---|
| Accept no key without the catalog | Existing queues must work without it. |
| A shard refuses every call from a gateway with an older copy | Each revocation would stall all tenants and repeat every waiting poll, and a gateway that cannot catch up would serve nobody. |
| Gossip a list of revoked keys | A second source needs merge rules, since a suspension ends and a backup brings keys back, and its entries could never be dropped. |
| Borrow a peer's whole copy | It reuses what fills a wiped node, and the copy stays the catalog as of one revision. It reads the whole copy and stores the differences. It gives up if either copy changes meanwhile. |
| Send the key's ID with each call | It covers the first call, before any gossip, and harms no other key. It adds about 30 bytes and two look-ups to a call, which was not timed. |

Calls that only the catalog answers meet no shard. They pass one more barrier, and their key is checked after it.

## Starting

The first version waited 4 s for peers whenever the catalog did not answer. An existing test demands that a node alone opens its port within 2 s, so
it now waits 1.5 s, and longer only for a peer that has neither answered nor refused the link.

## What remains

A claim that is under way at the instant of the revocation stands, like one made just before it. A node that is cut off from a busy catalog may never
finish borrowing, and then only the shards refuse the key.

## Why the checks missed it

The simulator has no gateway and no keys, and never removes a node. The fault harness probes a revoked key with new calls only. One test did cover the
poll, and asserted that its caller got an error, not that the queue was untouched. The other two faults were in the manual as limits, or as a step:
"stop the process".
