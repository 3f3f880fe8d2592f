# A power cut in an empty node's first start left a half-made database in `damaged/`

**Fixed.**

**Found by** an independent tester, with emulated power cuts. Nothing was lost, but `damaged/` told an operator of damage that had not happened.

**Cause.** The next start found pages that it could not open, and set them aside like any others.

**Fix.** A node that is still marked `EMPTY` and has no log has stored nothing, so such pages are deleted. `LocalDiskTest.powerCutInTheFirstStartOfAnEmptyNodeSetsNothingAside` failed before.
