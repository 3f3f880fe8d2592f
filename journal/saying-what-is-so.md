# Saying what is so, on call and in the console

**Decision.** The node makes one diagnosis, which `tideq status` and the console both show. A figure that could not be read again looks old. What destroys or shares messages is audited, and a
command that destroys them asks first.

A trial of 0.1.0 as a new user found about twenty places that misled. Our tests had each asked whether a fault that we had thought of is shown, and never whether "All is well" can appear
beside a refused call. The simulator has none of these layers.

## The verdict

| Option | Why not |
|---|---|
| A copy of the rules in the console | There were two already, and they disagreed about whether the catalog is a shard. |
| List each cause of a refusal | Names the remedy, but the next new budget would be missed again. |
| Count failed calls only | Misses nothing, but says nothing of why, and is silent while nobody calls. |
| **Both, on the node** | Chosen: three memory budgets from 70%, as in the alerts, and any node with ten server errors in 5 to 10 s. Only a failing call pays for the count. |

On a node of 256 MB under a flood of sends, the dedup problem showed at 73%, and the failing calls at 79%.

Crowded zones are a warning: "All is well" goes, but `--check` passes, or no script could restart a cluster of two zones. No program can know that `b` is `eu-west-1b`, so `join` asks
about every new zone, and the diagnosis guesses only where one name ends with another.

## Destroying messages

A shorter retention asks whenever the queue holds messages. Asking only if some are already too old would destroy one of 59 s unasked. The API cannot ask, so it audits.
A purge takes constant time and does not know its count, so the gateway counts first, and goes on without after a second: an audit line must not keep a purge from a sick shard.
The leader tells an expiry from a purge by the age of what it closes, so no format changed. [It first went by the floor that it had asked for](bugs/expiry-uncounted.md).

## Prometheus

A replacement node paged for each shard that it led, since only leaders said that there was one. Followers now say so too, and any node lists the targets. Each cures the pages alone:
the first also where the list is kept by hand, but only the second brings the new node's queues under alerts. Our first configuration found no node: Prometheus 2.42 got 401 from discovery
until `type: Bearer` was spelt out, which its scrape jobs do not need. With a real Prometheus, replacing a dead node then raised no page, and the loss of a majority did.

Dead letters are a gauge of their queue. A counter at the source would begin with its first event, which `increase()` misses, and would end its alert while the letters lay there.

Tenants' calls are two plain additions to a row that each call already writes. Exporting only the busiest would need a ranking over time in each node, so there are two series for each tenant
and node, on a page of their own.

## The console

Each part polls through one function, which owns the rule for old figures. Pages are drawn into the existing nodes, in 20 lines, so a selection stays. A message's row shows when it was sent, and no age:
an age by the browser's clock exceeded "Oldest", which is on log time, by the length of each outage. The first picture showed a queue named `failed` in a dialog titled "Redrive failed", so names are quoted.
