# The checker missed a listed message whose ID nobody had learned

**Fixed.** It was a false alarm of the checker. The product was right.

**Found by** CI: `impatient-clients` broke `EXACT_LISTINGS` once.

**How it showed.** A listing was said to skip a message that had been stored 0.1 s before, and was purged 0.1 s after.

**Cause.** A retry under a doubtful ID is refused with the words that the send is stored, and the harness holds the node to them. That answer has no message ID. If the message is then purged before any receive, nobody learns its ID, so the checker could not recognise it in a listing.

**Wrong guess.** A late attempt of an earlier purge had taken a newer send. Fifteen reruns passed, three of them with ten times the purges. With a thirtieth of the receives, the first run failed three times, and the mended checker found an ID for each such message in that same record.

**Fix.** `CensusCheck` demands each known ID as before, and one unknown ID for each message that must be there and has none. An independent reading showed two wrong histories that this let pass. So one ID must also fit all of such a message's listings, and none from before its send. Those two rules still let one ID serve two messages beside an older stranger, so one matching replaced them: each such message needs a fitting ID of its own.

**Tests.** In `CensusCheckTest`: `messageThatIsKnownToBeStoredIsListedUnderAStrangeId`, and for the strictness `listingMayNotSkipSuchAMessage`, `oneIdDoesNotStandInForTwoMessages` and `strangeIdDoesNotStandInForAKnownOne`.
