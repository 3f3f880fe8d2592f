# Refusals after a repeat

**Decision.** A refusal means that no attempt at the call did anything. Once a call has been repeated, by a node or by an SDK that says so, a refusal
that an earlier attempt may have escaped becomes a 503 that names it. A delete still gets its exact outcome. [Retries](../docs/apps/retries.md#refusals) has the table.

## The problem

A visibility change to 0 s took effect, and its answer was lost. Another worker received the message. The router repeated the change, and the client was told
that its receipt was stale, as if nothing had happened.

The history checker had found this long before, on seeds 1 and 3 of `bin/faults random`. We argued that an SDK's retry would meet the same refusal,
[loosened the checker](checking-histories-by-bounds.md) and wrote it down as an edge. That is why 100,000 simulated seeds passed: they shared that checker.
The argument was wrong, since an SDK marks its retries.

## The whole kind

| What repeats the call | What it could then be told |
|---|---|
| The router | A void or lapsed receipt, too many in flight, a stale route |
| The gateway, under a new route | No such queue, a size limit, a lost permission. It also sent to a new queue of the same name. |
| One part of a wide queue, after another had succeeded | The same |
| Nothing: the route changed between two steps of a purge, a batch or a move task | A stale route, after a write. The engine now has the router repeat such a call. |
| A catalog job, after a write with no answer | Whatever its own write had caused |
| Nothing: a queue's settings changed between its creation and the answer | That the name exists with other attributes. The caller now gets the queue that it made. |
| An SDK | Any of these, throttling, and a revoked key |

## Options

| Option | Why not |
|---|---|
| Remember each visibility change's ID in the message's record | The next claim replaces the record. Keeping the ID past that adds to every claim, and covers only this one call. |
| A dedup key for every call | A row in replicated memory for 5 minutes, for every delete and change. |
| Never repeat in the router | SDKs use up their retries in under a second, so every failover would fail calls. |
| 503 for every refusal after a repeat | A worker that lost a race to delete must hear so, and the record proves it. |
| **503, unless the refusal holds for every attempt** | Chosen. It stores nothing, and a call that is not repeated is answered as before. |

A router counts any second attempt as doubt, even after a node has said that it does not lead: a network may have delivered the first one twice.

## What it costs

An SDK whose retry meets such a 503 uses up its remaining attempts, and the application sees an unknown outcome. Its next call gets the plain refusal.
In one run of `bin/faults random --small --seed 1`, 69 of 5,111 visibility changes with a void receipt were left in doubt, and none of 4,811 such deletes.

## The checks

The checker has `REFUSAL_DID_NOTHING`, and no longer lets a refused change, delete or send explain anything. A 503 that names a refusal is held to all
that a refusal was held to before. With `refused-after-effect` planted, 3 of seeds 1 to 300 fail.

The strict checker's first find was in the simulator. A change was repeated, met a stale route, and was refused under the new one. The gateway carries
the doubt from one route to the next, but its stand-in in the simulator did not. `RepeatedCallTest` now holds the real gateway to that.
