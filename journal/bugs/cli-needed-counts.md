# Two commands failed for want of a count, and the example worker could call AWS

**Fixed.**

**Found by** an independent tester of the clients, who followed the manual word for word.

| How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| `queue list` printed nothing if one queue's shard was down | One failed count ended the command. | That row shows `?`. The command names the queue, and exits with 1. | `CommandLineTest.aQueueWhoseShardIsDownSpoilsOnlyItsOwnRow` |
| `queue purge --yes` was denied to a partner with a grant to purge | It counted the messages for a question that it would not ask. So did `queue delete`. | It counts only in order to ask. | `CommandLineTest.aGrantToPurgeIsEnoughToPurge` |
| With boto3 1.26, a client made as in `examples/worker.py` resolved to AWS | boto3 reads `AWS_ENDPOINT_URL` only from 1.28. | The example passes the endpoint on, and the manual says so of other programs. | `ExamplesTest.theWorkerGivesItsEndpointToABoto3ThatReadsNone`, with a stand-in that calls nobody |

The manual also said that `peek` lists the oldest messages. In a wide queue it goes part by part, as `ListMessages` does. The page was wrong.

**Wrong guess.** The first test of the listing killed the catalog's nodes with the shard's, so that the listing itself failed.

**Cost.** Each queue on a dead shard delays the listing by 10 s.
