# A grace period that no clock can shorten

**Decision.** A removed tenant is suspended, and a row in the catalog has the seconds that it has left. The catalog's leader takes off time that it has seen pass, an hour at a time, and destroys the tenant at 0.

## The problem

One key removed 300 tenants and 6,000 queues in 19 s, for good.

| Option | Why not |
|---|---|
| A time of day in the tenant's row | One leader whose clock jumps ahead would destroy every removed tenant. |
| The same, if most nodes agree | Clocks that share a source jump together, and a week's outage would use the period up while nobody could call it off. |
| Each leader waits the whole period on its own clock | A cluster that is restarted weekly would never destroy any. |
| The seconds left, in the tenant's own row | Each step would make every loop open every key again, and would look like a fresh suspension, whose refusals are in doubt. |
| **The seconds left, in a table of their own** | Chosen. It errs only late: by an outage, and by up to an hour for a restart. |

The write that destroys and the write that resumes both change the tenant's row and remove the other, so only one is made.

A backup does not have the row. Its tenant comes back suspended, and stays so: the side that loses nothing.

The same countdown drops a destroyed tenant's usage after 45 days. Those days used to stay for ever, since days are pushed out only by new ones.

## The old meaning

`RemoveTenant` could have kept its meaning, with a new action beside it. But the danger is in the scripts that exist, so the default changed. A node of format 8 ignores `graceSeconds` and destroys at once, so the command first checks that the upgrade is finalized.
