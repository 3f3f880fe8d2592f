# The SDKs for Java could not tag a queue through the Query protocol

**Fixed.**

**Found by** an independent test of clients, with releases 1.11.1034, 1.12.261, 1.12.583 and 2.20.63. `tagQueue` got 400. 0.3.0 has it too.

**Cause.** They write `Tags.1.Key`, where the API's reference and other SDKs have `Tag.1.Key`.

**Fix.** `QueryReader` takes both. At first an empty `Tags=` then hid the other form, as an independent test of the fix found. An empty map is now passed over, as an empty list was.

**Test.** `TextPropertiesTest.formFieldsAreReadAsTheJdkWroteThem` and `anEmptyPluralHidesNoTags`, which failed before.
