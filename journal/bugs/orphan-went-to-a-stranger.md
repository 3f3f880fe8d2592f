# An orphan went to a later tenant with its account

**Fixed.**

**Found by** an independent test of the catalog's recovery, on real processes.

**How it showed.** A tenant with an orphan was removed, and another took its account ID. `orphan list` named that one as the owner, and `orphan restore` gave it the messages.

**Cause.** A shard records only the account, and the search took whoever had that now.

**Fix.** An orphan is a tenant's only if the tenant is older than it. No new form was needed: a subject holds the revision that made it, and a tenant's row in the table of names is written only once. Refusing the ID while orphans exist was rejected, as creating a tenant would then need every shard.

**Test.** `OrphansTest.aLaterTenantWithTheAccountIsNotTakenForItsOwner`.

**Cost.** A tenant that was restored from a backup must be named with `--tenant`. One case remains, from reading: if the loss itself took both the removal and the reuse, the first tenant is back, and is taken for the owner of the second's orphans.
