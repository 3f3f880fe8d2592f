# A rehearsal led to the live site, and could back up in its place

**Fixed.**

**Found by** two testers (models), on real processes of 0.4.0.

- A rehearsal inherited `publicUrl`, so `tideq env` for the copy named the live site, where the same keys work. A drill's purge took 264 live messages.
- With a removed founder, `backup start` on a rehearsal was allowed in its original's place. A later restore took the rehearsal's cut, with 0 of 50 orders.

**Cause.** `NewSite` did not know a rehearsal from a restore. And it gave a removed founder the address `FIRST_HOST:1`, which two sites on one host then shared. Behind that, the place was guarded only while its last cut was under five minutes old, by the command's clock.

**Fix.** A rehearsal inherits no URL or proxy, and is refused if its own URL or any address leads to the live site. A removed founder's address is made from a hash of the site's. A place belongs to the site that [last held it](../linking-chains.md), or to the one that a restore has named, for good.

Leaving the removed founder out of the site's addresses was the first idea. But a cluster that has replaced all its founders would then have none, and would take itself for a copy.

**Test.** `NewSiteTest`, and `ChainsTest.aPlaceBelongsToItsSiteHoweverOldItsCutsAreAndThenToThatOnesHeir`.

**Cost.** A cluster that gets new addresses while its backup is stopped needs a new place.

**Left.** Two names for one balancer are not known to be one.
