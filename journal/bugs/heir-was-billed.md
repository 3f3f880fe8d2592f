# A tenant was billed for the last one with its account ID

**Fixed.**

**Found by** two testers (models), on 0.4.0. `acme` was destroyed, and `globex` took its account ID. `acme`'s 500 messages moved to `globex`'s bill, and `globex` could read them.

**Cause.** Open hours are kept by account alone, and got their name from the account's present tenant, when they were read and again when they were closed.

**Fix.** An open row now holds only the counts of each account's latest tenant. Three ways led into it:

- **What is there already** is closed under the old name, in the write that gives the account to another. A creation and a restore both ask for those edits.
- **The last messages of deleted queues** are read a round later. The account is not given away until they are in.
- **Calls** wait in a node's batches, for as long as that node is down. A batch now names its tenants, and counts for a name that has gone are added straight to its days. The handing over rewrites every node's mark, so a node that has not heard of the heir loses the race, and looks again.

`usage --tenant acme` had also looked only at accounts that have that name now. A second tester found that the first fix missed an heir that had been destroyed in its turn.

| Option | Why not |
|---|---|
| Key usage by a number for each life of an account | It is the plainer model, but changes a tenant's row, marks, deleted parts and backups. It would work only after finalizing, so the other way would be needed too. |
| Refuse the account until its hours are closed | That takes up to 80 minutes, and still misses a node that is down. |
| Drop a node's counts when it sees the account pass on | A crash between the copy's sync and the batch's would bill them to the heir. |

A new tenant with the same name and ID still shares the old one's rows, as it shares its grants. That is how `catalog restore` brings a tenant back.

**Test.** `UsageMeterTest.anHeirOfTheAccountIsBilledForNothingOfItsLastTenant`.

**Cost.** An heir may have to wait one round of the meter after the last queue is deleted: 4 s on three nodes, a minute on 27. Each call compares one name. The names follow a node's saved batches, where 0.4.0 passes over them.

**Not looked at.** An heir also meets the last tenant's debt on its quotas, and its counters in the metrics.
