# A stored message decrypted in another tenant's queue

**Partly fixed.** It takes write access to `data/`.

**Found by** the work on [encryption at rest](../encryption-at-rest.md), from reading.

**Cause.** A payload's key comes from the account in its own header, which nothing compared with its queue's.

**Fix.** A receive and `GetMessage` treat another account's message as changed. The first guess, to refuse every mismatch, was wrong twice. A topic's copy is encrypted for the topic's owner, and an operator may give an orphan to another account.

That left every published message open. From version 8 a publish therefore lists, inside the encrypted form, the other accounts that it is addressed to, with those of its fallbacks. `SearchMessages` applies the same rule, or it would tell whether such a message holds a text.
Asking the catalog at the receive was rejected: a copy rightly outlives its subscription and its topic.

**Still open.** A message with no list passes: one published before version 8, or to over 64 other tenants. Each copy holds the list, so 2,000 tenants would add over 20 MB to one publish.
Any message passes in a cluster whose catalog has had a loss. By reading, such a writer could also put a grant into the catalog's pages, which no key protects.

**Test.** `MovedCopyTest` and `EncryptedQueueTest.anotherTenantsMessageIsServedOnlyIfItsQueueMayHaveBeenAnOrphan`. `norIsAPublishedOneThatListsNoReaders` is expected to fail.

**Cost.** One comparison for each message received. An encrypted publish and each copy are 12 bytes longer, and up to 6 more for each other tenant.

**What the fix broke.** An independent test found that a search of notifications matched bytes of the list of readers. It now skips that: `MovedCopyTest.aSearchDoesNotSeeANotificationsListOfReaders` failed before.
