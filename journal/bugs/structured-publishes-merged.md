# Two structured publishes became one

**Fixed, once the upgrade is finalized.** An independent test of the SNS API published two messages with `MessageStructure=json` to a FIFO topic with `ContentBasedDeduplication`. They differed, but not in their text for `sqs`. Both were acknowledged, and one was delivered.

**Cause.** The body was narrowed to the text for queues before it was hashed.

**Fix.** `Draft.fixContentHash` hashes the whole `Message` first. That SNS does so is an inference from its reference, and it is the side that loses nothing.

**Cost.** The two builds give such a message different dedup IDs, so the new one waits for version 8: else any retry that met another build's node would be stored twice. A structured publish whose retry straddles the moment of finalizing can still be, unless it has a dedup ID.
Looking each one up under its old ID too would have closed that. But it costs a call for ever, and would merge it with a plain publish of the same text.
An independent test of upgrades showed that duplicate on real processes. The old ID cannot say whether the rest of the message was equal, so the node takes the side that loses nothing, and the changelog has the upgrade step.

**Test.** `TopicsTest.structuredMessagesAreDuplicatesOnlyIfTheyAreEqualThroughout`.
