# Following the manual

**Decision.** A command calls a node that is ready, and `status` ends with what is wrong and what to do. [A later trial](saying-what-is-so.md) moved that diagnosis to the node.

Every test passed, but Tideq had never been used from its manual alone. So we followed the manual to the letter, as an on-call engineer
and as a tenant's developer, made the usual mistakes, and then read the tree. These findings took a decision.

## The command failed just when it was needed

With one node hung (`kill -STOP`), `tideq status` waited 35 s on that node and then failed. A shorter timeout would have cut off the
calls that rightly take long, such as `shard verify`. So a command first asks the nodes for `/health/ready`, and calls one that answers.

`status` printed a table of every shard and left the reading to the operator. It now ends with what is wrong and what to do, lists only
the notable shards of a large cluster, and has `--check` for scripts. The verdict comes in the same answer as the
table, so the two cannot disagree.

A second `tideq dev` said "ready" on hearing the first one's nodes, and overwrote their pid files. It now checks its ports first.

## Settings files

We fed `hosts.yaml`, `node.yaml` and `cluster.json` to the commands in many harmless rewritings. One changed the outcome: with Windows line
ends, the launcher misread `memoryMb`, which it parses apart from the node. It now reads them, and a node refuses to start if the two
readings differ.

## An outage that no alert saw

`TideqShardHasNoLeader` needs a series to judge. When all of a shard's nodes are gone there is none. Nodes now export how many shards
there should be, and `TideqShardsAreMissing` compares. It was seen to fire in a real Prometheus.

## A resend could outlast its dedup key

Found by reading. A key is kept for 315 s, so that a resend made at 300 s has 15 s in which to take effect. But an attempt's 14 s were
counted from the moment the router got the call. A wait for the tenant's turn, a look-up of the queue and a stale route each came before
that, and a stale route began the 14 s again. A late resend that met these could be stored twice.

Refusing any send that had waited over a second would have been simpler, but waits of that length are normal for a busy tenant. So a send
carries its age to the router, which takes it off the deadline. `FailoverTest` and `StaleRouteTest` hold the two halves. Simulated
clients enter below the gateway, and stop resending at 295 s, so no seed had found it.

## Deleted queues stayed in memory

After 20,000 queues were created, used and deleted on one node, its live heap had grown by 27 MB. Most of that was in bounded caches.
Some 10 MB were the state store's two `Space`s for each queue, which stayed for ever. We first thought that forgetting them needed a floor
under which all subjects count as dropped, and so a change of format. But only the rows must stay. A space is now read when it is first
used, and the sweeper unloads those of a deleted queue along with its view.

## Left as it was

`Runs` in the state store and `SequenceSet` in the queue engine both hold sets of numbers. `Runs` is stored and compared between replicas, so equal
sets must encode alike. `SequenceSet` lives only in memory, and is shaped for the receive path. One class would serve both worse.

The console needed no work for size. With 60,000 queues, in Chromium over TLS on a busy machine, signing in took 196 ms, a search 215 ms
(150 of them its own pause after typing), and opening a queue 107 ms.
