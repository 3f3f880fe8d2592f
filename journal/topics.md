# Topics

**Decision.** A topic is a queue's entry under a reserved name, and its subscriptions are part of that entry. The gateway decides at each publish who gets the message,
and stores that list with it. The topic's leader delivers through the inbox of [moves](../docs/internals/moves.md), with one cursor for each queue.

## The problem

Users of SQS fan out with SNS, and several frameworks cannot subscribe without it. The promise is exactly one copy for each queue that was subscribed before the publish began.
That needs a point in the topic's order at which a subscription begins, and every node must agree on it.

The options below were weighed by reasoning, unless they have numbers.

## Where a message is addressed

| Option | Outcome |
|---|---|
| The gateway sends to each queue | A crash leaves some queues with the message and others without, and one dead shard fails every publish. |
| The shard filters as it delivers. This was the first plan. | Payloads are encrypted, and only gateways have keys. The shard would also need every filter and policy with the sequence number from which it holds, and to mend that history after a loss. |
| The gateway filters, and stores the addressees | Chosen. It costs 25 bytes for each. A shard already refuses a send under an older route, so the point at which a subscription begins is there for nothing. A retry keeps its original's list. |

Keeping a topic as a queue gave creation, deletion, tags, quotas, backups, orphans, recovery and every rule for retries with no new code. It also opened a door:
the data path looks a URL's bytes up without checking that they are a name, so `~invoices` would have reached the topic. That was seen in reading, and has a test.

**A subscription names a queue, and that can be made again.** A gateway whose copy of the catalog lags would address the former queue, and the message would be dropped.
So the entry has a link to each queue, and a queue's creation, deletion or change of policy or delay ends only once its topics have a new version. Dead-letter queues already worked so.
The price is that those calls need the topics' shards. Linking by the queue's version was rejected, since every tag would then rewrite all its topics.

**Subscriptions are in the entry, and not in rows of their own.** Rows would need their own budget, backup and cleanup, and a copy could show the new version before the row.
The price is that each subscription rewrites them all, hence the limit of 2,000.

## Where the notification is written

Its `MessageId` must be the one that the publisher got, which comes from the message's place in the stream. An ID made from the dedup key would be known beforehand,
but a dedup ID that is used again after five minutes would repeat it, and consumers drop repeated IDs. So the copy carries its place in the topic, and a receive writes the JSON.
The topic thereby stores one form, whatever its subscribers want, and each receive of a notification pays for escaping it and for an MD5.

## Cursors, and when a body may go

A move writes three records in its source for each message. At three copies a publish that would be nine. A cursor costs one write a second for the whole topic.

- **A list of waiting messages for each queue** grows with a stuck queue's backlog. A cursor is five numbers, and its lane finds the rest in the stream's tags, which hold a Bloom filter of the addressees.
- **One cursor** would make a new leader send again all that is unsettled, which is most when a node is down. So there are two, sent and settled.
- **Asking about every copy,** as moves do, needs those lists again. The cursor keeps one index of the queue's log, and is settled once every replica has that much.
- **A row in the inbox for every copy,** as moves have, was built first, and [cost too much](topic-costs.md).
- **Waiting for every replica without limit** would keep all that is published while one is away: 20 MB/s at 5,000 publishes a second. After 150 to 300 s a majority is enough, as for a send.

What a cursor gives up is each copy's place in its queue. If a loss takes a copy from the queue's stream while its state store knows of its lease or its deletion, a move is matched with that record, and a copy is not.
It comes again, and the log and a counter say so.

## Checks

The history checker files each message that a queue may get as a send of unknown outcome, so its old rules find repeats and strays. One new rule finds a copy that is missing or out of order.
The first 600 seeds with topics passed at once, which says little until the checks are seen to fail. Hence the planted bugs whose names begin with `topic-`.
Seed 5,000,020 then failed: the cursors' key lay in a range that a newer step of recovery reads as notes of its own, and the node stopped.

The planted bug `topic-ignores-a-loss` was caught by one seed in 100, and later by none. The simulator excused a lost copy once the episode was 150 s old, which it nearly always was.
It now goes by each copy's own age, and 6 seeds in 100 catch the bug.

The first run of `bin/faults topics` failed with no violation: its nodes had idle priority under a load of 105 on 32 cores, their loops stood still for up to 5.6 s, and one had not started after 90 s.

## An independent check

A model that wrote none of this drove real processes with boto3, and judged the record with a checker that shares no code with the project's. Each attempt went to a random node, and 8% of the first two attempts' good answers were dropped, so that the SDK retried.
Meanwhile subscriptions, filters and policies changed, and queues and topics were deleted and made again. One subscriber stayed deleted, and another tenant's was over its quota.

Three runs, on three and five nodes, had 37 faults: kills of one, two and all nodes, pauses, cuts, wipes, a rollback, a drain, a stalled disk and a jump of the clock. Their 91,924 attempts broke no rule.

| Rule | Cases |
|---|--:|
| A matching subscriber gets an acknowledged publish | 74,783 |
| No queue gets a message twice | 126,767 |
| Nothing comes that is filtered out | 83,350 |
| Nothing comes that was published while unsubscribed | 6,625 |
| A retried publish or send has one ID | 4,832 |

It also checked FIFO order, bodies, receipts, delays, redrive policies, and that a refusal did nothing. A doctored record failed by loss, repeat, order, body and filter.
In a fourth run, two of five nodes were down with four of twelve subscribers. The other eight got all in order, and so did those four after an unsubscription, a topic's deletion and a restart of all nodes.

Some 300 calls with input as people type it found what the faults had not:

| Finding | Cause |
|---|---|
| A key with a prefix could subscribe to, change, tag and share its tenant's other topics | Only the path for another tenant's topic checked the prefix. It is now checked wherever a call names a topic. |
| A filter for 9007199254740993 passed 9007199254740992 | Numbers were compared as doubles. Whole ones are now compared exactly. |
| A batch of 280,000 bytes is taken by a topic whose limit is 256 KiB | The limit is applied to each message. |
| A queue gets one copy, though it is subscribed and two other subscriptions redrive to it | A publication names each queue once. |

Accepted losses, power cuts, TLS and upgrades were not tried.
