# A message that nobody had got became a dead letter

**Fixed,** once 0.4.0 is finalized: [the shard authenticates such a message before it claims](../claiming-what-can-be-read.md). An earlier fix did more harm, and was undone.

**Found by** ourselves, while building [encryption](../encryption-at-rest.md).

**How it showed.** A payload is changed on disk, and workers receive with a timeout of 0. Others claim the message before the first claim is handed back, and use up its deliveries.

**Cause.** A timeout of 0 hid a message until it was decrypted only once a master key had been added. But a changed payload is unreadable under the first key too.

**Failed attempt.** We also did so in every queue that has a dead-letter queue. An independent test of receives found two new bugs, neither of which needs a changed disk:

- A leader of 0.3.0 takes the release for a worker's, and ends the replay. In a mixed cluster, retries after a lost answer got other messages, and 7 and 3 of 12 became dead letters.
- With two programs peeking at one message, 31 and 37 of 400 receives were empty.

A gate on version 8 would have ended only the first.

**Rejected.** Doing so in all queues. Programs peek with a timeout of 0, and would get empty answers while another peeks. With no dead-letter queue, only the receive count of an unreadable message is at stake.

**Test.** `UnreadableMessageTest.anAlteredMessageNeverBecomesADeadLetter`, which fails without the fix.
