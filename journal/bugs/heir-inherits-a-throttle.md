# A tenant with a reused account ID inherits the former one's throttle and counters

**Open.** No fix was tried.

**Found by** a tester (a model), on unchanged processes of 0.4.0.

**How it shows.** Every call of the new tenant was throttled for the old one's bytes, and `/metrics/tenants` showed the old one's calls under the new name.

**Cause.** `Rates.byKey` and `Callers.usages` are keyed by account, and never dropped.

**A fix to try.** Drop both when the account gets a new tenant. Each loop and the arbiter hold a part.

**Test.** `KeysAndQuotasTest.anHeirOfTheAccountOwesNoBytes` and `norHasItMadeItsLastTenantsCalls`, expected to fail.
