# Delayed messages expired with no warning

**Fixed.**

**Found by** reading, as one of the [leads](../leads.md).

**How it showed.** With a delay of over four fifths of the retention, a message could expire without ever counting in `tideq_nearing_retention_messages`, so `TideqMessagesNearRetention` stayed quiet.

**Cause.** The census counted only visible and in-flight messages. The count of expired ones already had the delayed.

**Fix.** It counts all three.

**Test.** `CensusTest.aMessageThatWillExpireWhileItIsDelayedIsNearingItToo` failed before.

**Cost.** None.
