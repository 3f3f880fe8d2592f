# A retried receive claimed with no note, amid a widening

**Fixed.** Nothing could be lost: a message could stay hidden for a timeout.

**Found by** a review, for [the filter of former keys](../filter-of-former-keys.md). It was not seen on real nodes.

**Cause.** A change fences a part's stream first, and then writes its version to the state store. A retry that came between the two had its note refused as stale. That was taken for settled, and the state store still served the retry.
Its first attempt, arriving late under the wider route, then found no note and claimed in a new part for nobody.

**Fix.** A retry whose note the fence refuses gets `STALE_ROUTE`, and is made again under the new route.

**Test.** `RetriedReceiveTest.aRetryThatIsTooLateForItsNoteClaimsNothing` failed before: the retry got the message.
