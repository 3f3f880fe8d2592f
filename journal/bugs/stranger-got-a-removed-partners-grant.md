# In a new cluster, a stranger got a removed partner's grant

**Fixed.**

**Found by** an independent test of restores, on real processes.

**How it showed.** After a restore with `--founding --keep-grants`, a tenant was created with a removed partner's account ID, and read the owner's messages.

**Cause.** A backup has no removed tenants, so the new cluster took the ID for one that was never used.

**Fix.** A grant is kept only for a tenant that the backup has. Restoring removed tenants' entries was considered, but old backups have none.

**Test.** `RestoredGrantsTest.aNewClusterHasNoGrantToATenantThatWasRemoved`.

**Cost.** A grant that was made ahead of its tenant's creation is left out too, and named.

**What the first fix missed.** With `--tenant`, a partner's grant is kept so that it can be restored next, and nothing reserved its ID meanwhile.
Before it creates the queue, a restore now records such a partner as a removed tenant, so the rule that guards those IDs guards this one. That needs no new form. `aStrangerGetsNoGrantOfAPartnerThatWasLeftBehind` failed before.
