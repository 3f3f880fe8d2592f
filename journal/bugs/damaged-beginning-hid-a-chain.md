# One bad object made a restore take an older chain

**Fixed.**

**Found by** two testers (models), on real processes of 0.4.0. With the newest chain's `begun` damaged or missing, `verify` called an older chain's cut whole. `restore` exited with 0 and gave 1 message of 101, a revoked key worked, and the live chain was not sealed.

**Cause.** `Shelf.in` took a chain whose `begun` did not open for another cluster's, and left it out in silence.

**Fix.** Any one sound object shows whose a chain is. Its cuts do not need `begun`, so the restore takes them with a warning, and `verify` names the object. A node now obeys a seal in a chain that lacks `begun`.

The same mistake gave an older chain's cut when the newest chain was missing whole, when it had no cut, when `--at` named a time whose cuts had expired, and when its clock was behind that of the chain before, which another tester showed. [Chains are now numbered and linked](../linking-chains.md). The first three are refused with the missing thing's name and the `--at` that takes the older cut.

**Test.** `ChainsTest`. The tester's script now finds 101 messages, and the key refused.

**Left.** If just the newest manifests are lost, nothing names them, and the restore takes the one before.
