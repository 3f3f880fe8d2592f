# A batch took its own stamp for an earlier attempt's

**Fixed.**

**Found by** an independent tester of retries. A new `ChangeMessageVisibilityBatch` held a message's old and new receipt. The old one got `ServiceUnavailable`, not `ReceiptHandleIsInvalid`.

**Cause.** The entry with the new receipt wrote the call's stamp. The other entry found it, and took it to mean that it might have acted itself.

**Fix.** A call that also holds a later receipt of the message was made after the old one became void, so the stamp says nothing about the old one.

**Test.** `LateChangeTest.batchDoesNotTakeItsOwnStampForAnEarlierAttempts` failed before.
