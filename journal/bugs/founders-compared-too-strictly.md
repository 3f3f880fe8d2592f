# Comparing founders shut out nodes of the same cluster

**Fixed,** but for a removed node that has missed the moves of half the founders or more. Nothing was lost.

**Found by** an independent tester of [the fix for copies of a cluster](copy-reaches-original.md), which caused all three. Each needs a founder that has moved.

| How it showed | Cause | End |
|---|---|---|
| Once that founder was removed, a node that joined got no link. | It had the old address from `founding.yaml`, and could not yet know of the removal. | Fixed: a greeting leaves removed founders out. `SiteTest.norDoesItForANewNodeThatHasNotHeardOfTheRemoval` is of new code; the tester's script failed before and passes. |
| After the upgrade, nodes that had joined with the old address got no link. | Earlier builds never compared it. | The changelog has the step: make `founders` the same first. |
| A removed node that returned was not told so. It ran on, unready, and answered 503. | The link is refused before the greeting that would tell it. | Fixed: a link that only tells of a removal is allowed if most founders agree, and the teller answers at its known address. To believe any such greeting would let a copy stop the original's nodes. `CopiedClusterTest.aRemovedNodeIsToldSoThoughAFounderHasMovedSince` failed before. |

## What is left

A removed node that has missed the moves of two founders of three hears only from the third. That greeting is also what a copy of the cluster sends, if it kept one address and removed the nodes that it did not copy.
A node stores its removal, so believing it would stop a node of the original for good. Running on, unready, loses nothing.

**The attempt.** We let one founder in common be enough for a link that tells of a removal. The removed node was then told.
But we also played the same events with a copy in the place of the moved cluster, and then started the original. Its node had stored the copy's removal, and ended at that start.
The two stories are the same until the original returns, so no rule at that moment can pass both. We undid it.

An exit that is not stored would still stop that node until an operator came, and was not built. We also thought of believing it after a while with no other link, and built nothing: the original is down in just that way while a cold copy is taken and tried.

**Test.** `RemovedWhileAwayTest.itIsToldIfTwoFoundersOfThreeHaveMoved` is expected to fail. With one move it passes. `copyThatKeptOneAddressDoesNotEndANodeOfTheOriginal` guards the other side, and failed with the attempt.
