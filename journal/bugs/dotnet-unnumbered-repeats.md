# The SDK for .NET repeats a call as attempt 1

**Fixed.**

**Found by** an independent tester of the clients, in that SDK's pull request 4281. After a reset of a stale connection it repeats a call without counting a retry.
With its headers played, the repeated receive did not get the lost attempt's job, and a send that was signed anew in another second was stored twice.

**Cause.** `Invocation` took `attempt=1` as proof that no earlier attempt exists. It replayed no receive, and kept two first attempts of different seconds apart, which only Java's 48-bit IDs need.

**Fix.** `Sdk.REPEATS_UNNUMBERED`: for these clients number 1 proves nothing, so every attempt may replay, and matches every other. The same mistake held for
[PHP](silent-resends.md), and for [Ruby's releases of unknown numbering](ruby-first-attempts.md).

**Tests.** `RetriesTest.anUnnumberedRepeatThatIsSignedAnewIsOneSend` and `aReceiveThatItsHttpClientRepeatsAsAFirstAttemptIsReplayed` failed before. The tester's script passes. The SDK itself could not be installed, and was not run.

**Cost.** Each receive of these clients waits for the claims under way and looks for its own, and on a wide queue it asks every part. That was not timed.
