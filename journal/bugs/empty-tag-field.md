# An empty `Tag=` hid the tags

**Fixed** in 0.4.0.

**Found by** an independent test of the Query protocol. No SDK is known to write the field.

**Cause.** The reader passed over an empty `Tags=`, but made an empty map of `Tag=`. In some orders of the fields that map won over `Tags.1.Key`, and the call got `MissingParameter`.

**Fix.** An empty field is passed over under either name, for every list and map. That also ended a special case for such a name at the very end of a request.

**Test.** `MembersTest.anEmptyMapInAFormHidesNoEntriesInAnyOrder`.
