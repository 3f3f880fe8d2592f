# A resumed tenant got 403, and a deleted key still worked

**Fixed.**

**Found by** a review, after `SharedTopicsTest` had failed once. On three idle nodes, 18 of 240 sends that followed `ResumeTenant` got a final 403, and 3 of 12 that followed a lifted quota were throttled. By reading, a tenant's own `DeleteAccessKey` succeeded while a node that was cut off, or 200 ms behind, still took the key.

**Cause.** Nodes answer by their own copies of the catalog. One that lacks a row asks first, but one whose row says no believes it. `Effect.CHANGES_CATALOG` was the natural choice for any change, and said nothing of other nodes.

**Fix.** That effect is gone. A change of the catalog is now one of these:

| Effect | Why a lagging copy does no harm |
|---|---|
| `ADDS_ROWS` | A node that lacks the row asks. |
| `CHANGES_ROUTES` | Shards refuse calls by the former row. |
| `BEGINS_WORK` | No call is answered by the row. |
| `CHANGES_EVERY_NODE`, `ENDS_KEYS` | It waits for every node. `ResumeTenant`, `SetQuotas` and the tenant's two actions now do. |

An operator's answer names the silent nodes. No SDK would read such a member, so a tenant gets 503, with their IDs in the message. Tenants can now make a node call all others, so each loop runs one such round at a time (`SharedRounds`).

**Rejected, by argument.** Having a node ask the catalog before it calls a tenant suspended or a key inactive. Each call of a suspended tenant would cost a barrier, and get 503 in an outage of the catalog. It does nothing for a quota, or for a key that has ended.
Exiting with 1 from `tenant resume` and `quota set` beside a silent node. That node is nearly always a stopped one, and scripts that ran beside it would break. They print a note.

**Cost.** While any node is down, these four actions take 3 s, or up to 6 behind another round. **A tenant's `UpdateAccessKey` and `DeleteAccessKey` then get 503,** though the change is made: no node can tell a stopped peer from one that is cut off, and a tenant has no `--gone`.

**What stays.** A node that is silent for over 3 s goes by its old copy until it hears. The answer names it.

**Tests.** `LaggingCopyTest` holds the catalog's messages to one of five simulated nodes for 2 s, makes a change through another, and calls that node at once. It fails if an action with one of those effects has no step; four that need a loss, a saved catalog or master keys are listed as unstaged. Before the fix its steps for `ResumeTenant`, `SetQuotas`, `DeleteAccessKey` and both directions of `UpdateAccessKey` failed, and no others. So did its test of a node that is cut off.
The simulator's `KeyLedger` now also holds a tenant's revocation to every node from its answer on.
