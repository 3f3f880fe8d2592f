# A message that nobody had got became a dead letter

**Fixed.**

**Found by** ourselves, while building [encryption](../encryption-at-rest.md).

**How it showed.** A payload is changed on disk, and workers receive with a timeout of 0. Others claim the message before the first claim is handed back, and use up its deliveries.

**Cause.** A timeout of 0 hid a message until it was decrypted only once a master key had been added. But a changed payload is unreadable under the first key too.

**Fix.** It also does so in every queue that has a dead-letter queue.

**Rejected.** Doing so in all queues. Programs peek with a timeout of 0, and would get empty answers while another peeks. With no dead-letter queue, only the receive count of an unreadable message is at stake.

**Cost.** In such a queue, a receive with a timeout of 0 takes one more write and a second decryption, and its messages are in flight until just before its answer.

**Test.** `EncryptedQueueTest.withATimeoutOfZeroNoOtherReceiveCanMakeADeadLetterOfAChangedMessage` failed before.
