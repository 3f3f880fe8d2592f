# CloudWatch from the queues' histories

**Decision.** CloudWatch's three read calls are answered from the history that each shard already keeps for the console. Nothing new is stored or counted, so the main job pays nothing.

## The problem

Every dashboard, exporter and autoscaler that read `AWS/SQS` got 403, and had to be rewritten for Prometheus's names.

## Where the figures come from

| Option | Why not |
|---|---|
| A store of minutes, for AWS's 15 days | 60,000 queues have 1.3 billion minutes in that time. |
| The usage rows | They are by tenant and hour. |
| **The shards' histories** | Chosen. They last a day, and merge old minutes. |

A merged sample could be given as one point, at its start. Then a chart of `Sum` by the minute would show spikes with gaps between them. So its counts are spread over its minutes, which keeps every total, and gives fractions.

`NumberOfEmptyReceives` and `SentMessageSize` would each need a counter on the data path and a new form of frame. They were left out.

## Three protocols

The SDK for Java sent CBOR, and Debian's boto3 Query. The service also takes JSON.

| Option for CBOR's requests | Outcome |
|---|---|
| A third parser onto the tape | Faster, but a third copy of the rules on depth, counts and characters. |
| **Jackson turns it into JSON, for the parser that exists** | Chosen. These calls are rare. |

Answers cannot go that way round, since a time needs its tag.

The parsers' limits of 2,000 values and 8 levels were too low: `GetMetricData` has up to 500 queries of 16 values, and in a form the dimension's name is the ninth level. Only a call that is signed for `monitoring` gets the higher ones.

## Bounds

One call can name 500 queues of many parts each, and a history has up to 240 samples. So 16 parts are read at a time, and only their points are kept. The answer's largest size is reserved before any is read, in the budget that receives use.

A dead shard would have failed the whole call, and so blanked an exporter's other 499 queues. Its queries now get `InternalError`, and a page ends after 5 s.

## A real exporter

Prometheus's `cloudwatch_exporter` 0.16.0 gave the right counts, both by `GetMetricStatistics` and by `GetMetricData`, and none of another tenant's queues. It has no setting for an endpoint, and its own SDK, 2.27.7, ignores `AWS_ENDPOINT_URL`: the first run, which had no network but loopback, cannot have reached the cluster. The runs that count had 2.59.7 on the class path.
