# A stored message decrypted in another tenant's queue

**Partly fixed.** It takes write access to `data/`.

**Found by** the work on [encryption at rest](../encryption-at-rest.md), from reading.

**Cause.** A payload's key comes from the account in its own header, which nothing compared with its queue's.

**Fix.** A receive and `GetMessage` treat another account's message as changed. The first guess, to refuse every mismatch, was wrong twice. A topic's copy is encrypted for the topic's owner, and an operator may give an orphan to another account.

**Still open.** So a published message passes, and so does any in a cluster whose catalog has had a loss. Binding those needs their readers in the encrypted form. `SearchMessages` does not compare the accounts either, and so tells whether such a message holds a text.

**Test.** `EncryptedQueueTest.anotherTenantsMessageIsServedOnlyIfItsQueueMayHaveBeenAnOrphan`. `norIsOneThatItsTopicNeverDeliveredHere` is expected to fail.

**Cost.** One comparison for each message received.
