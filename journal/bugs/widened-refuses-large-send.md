# After widenings, idle small nodes refused a large send

**Fixed.**

**Found by** an independent tester of the clients: half of all sends of a million bytes got 503 at every retry.

**Cause.** The look-ups in the former parts started at once, and each was charged the whole request, so they crowded each other out. The key picks the same parts each time.

**Fix.** They now get the second turn, one by one, that a batch's parts already had.

**Test.** `ResendTest.aLookUpThatItsOwnSendCrowdedOutIsMadeAgainAfterTheOthers` failed before.

**Cost.** None.
