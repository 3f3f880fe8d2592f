# An issuer whose answer trickled hung its tokens

**Fixed.**

**Found by** a tester (a model), in the fix that made tokens wait for a fetch of their issuer's keys. An issuer sent a byte a second. Its tokens hung, and two such issuers shut out their tenant's healthy one.

**Cause.** The timeout of 4 s is for each read, so the fetch never failed, and the others waited for it without a limit.

**Fix.** A token waits until 8 s after the fetch began. From then the issuer counts as down, and its last keys stand in.

**Test.** `IssuersTest.anIssuerWhoseAnswerTricklesCountsAsDown`. The tester's script was not run again.

**Left.** The fetch itself has no deadline, and holds one turn.
