# A restored site went on with a tenant's removal

**Fixed.** No release has it.

**Found by** reading. The manual says that a backup restores a tenant in its grace period as only suspended. That held for `catalog restore`, but `backup restore` takes the catalog's pages whole, with the countdown.

So a tenant that was resumed after the cut was destroyed on the new site. So was one that an operator fetched back from an earlier cut because its time had run out, and that within the hour.

**Fix.** `CatalogImage` leaves the countdowns out, which loses nothing. `CatalogImageTest` fails without that.
