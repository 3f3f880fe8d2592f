# Release 0.4.0's `key revoke` ended keys through an upgraded node, and said that they stay

**Fixed** before any release had it. It came with [the remedy for a leak](remedy-for-a-leak-left-made-keys.md).

**Found by** a tester (a model), in a rolling upgrade. The former command printed "The keys that it made stay", and they were gone for good. Any program that calls `RevokeKey` would have done the same. And the new `--keep-made-keys` was refused by a node of 0.4.0.

**Cause.** We changed the default of the API along with the command's: a call with no `keepMadeKeys` ended them.

**Fix.** The API's default is as released, and the command asks with `endMadeKeys: 1`. A node of 0.4.0 refuses that member. The command then ends the key alone, since a leak cannot wait, and exits with 1.

**Cost.** Until the nodes are upgraded, the new command can exit with 1 for a key that made none. `--keep-made-keys` works through either release.

**Tests.** `EndedKeysTest.aCallThatDoesNotAskForThatSparesThem`, and `AdminKeyChoiceTest.aNodeThatCannotEndMadeKeysEndsTheKeyItself` for the command. The first was seen to fail without the fix.
