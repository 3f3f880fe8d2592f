# Matching what AWS was recorded to answer

**Decision.** We match SQS's codes, and its words where a library reads them. We keep our own answer where a promise needs it, and list each such case in
`docs/reference/sqs-compatibility.md`. `RecordedAnswersTest` has our cases.

## How we knew

The service model leaves much open, and stock clients pass with wrong answers that they never look at. LocalStack's SQS tests are run against AWS, and keep its answers.
We read those of 2023, the recordings for move tasks, and about two fifths of the recordings as of December 2025, and compared them with our code by reading. We did not run them.
The simulator has no gateway, so no seed could have seen these.

| Difference | Decision |
|---|---|
| A FIFO receive spread over ten groups | Matched: [FIFO groups](fifo-groups.md#one-group-to-a-receive). |
| `X-Amzn-Trace-Id` was dropped, which broke traces at the queue | Matched. The message points into the request's head, so a send without the header pays one test of a bit. A header that cannot be stored is dropped, since a proxy may have added it. |
| Extending a deleted message had our own words | Matched. A test of AWS's own messaging library for .NET expects another code in a batch than was recorded for a single call, so we give both. |
| A FIFO batch without a group, `FifoQueue` set on a standard queue, and the words for an invalid parameter or a differing attribute | Matched. `FifoQueue=false` is still accepted at creation, where programs written for 0.1.0 may send it. |
| A receipt that another worker's has replaced | Kept apart from "does not exist". Heartbeat code ignores those words, and this worker must stop. |
| A purge forgets dedup IDs | Not matched. A late retry would bring a purged message back, and two sends with one ID would make two messages. The commands and the console now say so. |
| A group that returns from flight goes behind others | Not matched. SQS promises no order between groups, and the oldest first keeps ages low. |

Copying every message word for word was the other option. Ours often name the remedy, and SQS's quote the value, which may be a receipt and would end up in logs.
