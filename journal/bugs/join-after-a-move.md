# `join` was refused after a founder had moved

**Fixed.** Nothing was lost.

**Found by** following the manual of 0.1.0, which moves a founder by changing its `peer` on every node, and then upgrading. `tideq join` said that `founding.yaml` had the founder elsewhere.

**Cause.** The founders' addresses had two owners: the nodes' settings, and `founding.yaml`. [A check](copy-reaches-original.md) demanded that they agree, so that a node which is joined to a copy does not dial the original. The older manual never asked for that file to be edited.

**Fix.** `join` takes the addresses from the cluster that admits the node, and only the secrets, zones and machines from `founding.yaml`. The check is gone, and so is that step of a move.
A step in the changelog would have left the second owner in place.

**Test.** `CopiedClusterTest.aNodeJoinsWhereTheFoundersAreNowAndNotWhereTheyBegan`.
