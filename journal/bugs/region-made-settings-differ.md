# CreateQueue took another region in an ARN for other settings

**Fixed.**

**Found by** an independent tester of clients. The CLI made a queue with a dead-letter queue. An app in another region then declared the same queue, and got `QueueAlreadyExists`.

**Cause.** The policies were compared as text, with the region that the first caller had written, and two of them with its spacing too. They were also shown with that region.

**Fix.** All three are compared without regions, spacing or the order of members. The two redrive policies are shown with the reader's region, as `QueueArn` is. `Policy` is shown as it was written.

**Test.** `DocumentsTest`. Its four cases failed before.

**Cost.** None.
