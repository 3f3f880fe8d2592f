# Comparing founders shut out nodes of the same cluster

**Fixed,** but for a removed node that has missed the moves of half the founders or more. Nothing was lost.

**Found by** an independent tester of [the fix for copies of a cluster](copy-reaches-original.md), which caused all three. Each needs a founder that has moved.

| How it showed | Cause | End |
|---|---|---|
| Once that founder was removed, a node that joined got no link. | It had the old address from `founding.yaml`, and could not yet know of the removal. | Fixed: a greeting leaves removed founders out. `SiteTest.norDoesItForANewNodeThatHasNotHeardOfTheRemoval` is of new code; the tester's script failed before and passes. |
| After the upgrade, nodes that had joined with the old address got no link. | Earlier builds never compared it. | The changelog has the step: make `founders` the same first. |
| A removed node that returned was not told so. It ran on, unready, and answered 503. | The link is refused before the greeting that would tell it. | Fixed: a link that only tells of a removal is allowed if most founders agree, and the teller answers at its known address. To believe any such greeting would let a copy stop the original's nodes. `CopiedClusterTest.aRemovedNodeIsToldSoThoughAFounderHasMovedSince` failed before. |
