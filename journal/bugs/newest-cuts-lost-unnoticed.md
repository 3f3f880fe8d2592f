# The loss of the newest manifests went unnoticed

**Open.**

**Found by** a review of the links between chains. With the newest manifests deleted, the cut before them passes for the newest.

**Cause.** Nothing in the store names the newest manifest. Runs of a later time are a hint, but a cut that was given up leaves such runs too.

**Fix.** None has been tried. The store alone may be unable to tell the two cases apart.

**Test.** `ChainsTest.aMissingNewestCutIsNamed`, marked `@KnownBug`.
