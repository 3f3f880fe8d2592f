# Every send has a dedup key

**Decision.** A send with no dedup ID is keyed by its SDK's invocation ID and its content. That ID is proof of one call only from SDKs that are known to draw it afresh.
From any other it is evidence: two first attempts are two messages, a retry that meets an earlier attempt [is refused](bugs/two-sends-one-stored.md), and a receive is not replayed.

## The problem
Messages must never be duplicated, but an unchanged SQS app sets no dedup ID on a standard queue. When a
reply is lost, its SDK sends the request again without telling it. So does our own router during a failover.

## Options
These were reasoned about, not measured against each other.

| Key for a send that has no ID | Outcome |
|---|---|
| None | Every lost reply makes a duplicate. |
| One that the gateway makes | Covers our retries, but not the SDK's. |
| A hash of the body | Loses messages: two equal pings within 5 minutes become one. |
| The `amz-sdk-invocation-id` header alone | Stays the same over an SDK's retries. But Java draws it from a 48-bit generator: among the 45 million sends of a peak window, 45 million squared over 2^49 gives 3 or 4 equal pairs, and each would lose a message. |
| That header, with all else that a retry repeats (chosen) | A false match needs equal IDs, from one tenant, to one queue, with equal content. |

The key is an HMAC of the queue's first subject, the caller's account, the header, the batch entry's ID,
the digests of the body and attributes, the group and the delay. The digests are needed for the answer
anyway, so the body is not hashed again. Without the header the gateway makes an ID.

- **Equal bodies on one busy queue**, such as heartbeats, still rest on Java's 48 bits. Two first attempts signed in different seconds
  cannot be one call, so a first attempt carries its second beside the hash, and the stream keeps two such sends apart.
- **The subject is in the key**, not the name, so a queue that is deleted and created again does not take
  a resend for a duplicate of a message that died with the old one.
- **The hash is keyed**, so that a tenant cannot aim at another's keys, or at one bucket of the table.
- **A stale original** can wait in the socket of a paused node while its retry goes elsewhere, succeeds and ages out of the window.
  So a request has a deadline in [log time](time-in-the-log.md), even on a [suspended machine](suspended-machines.md).

## The wrong guess: that IDs collide only by chance
`ff4eea3` trusted every ID. But forked workers of the SDK for C++ draw the same ones in the same second: of 20 acknowledged sends, 5 were stored.
The same match gave one job to two workers. We had driven four SDKs and assumed the rest, so PHP's differently named headers were not read either, and its retries duplicated.
The simulator's 100,000 clean seeds could not see this. They gave each call 128 fresh random bits, which is the assumption itself, and they have no gateway.

| SDK | Its ID | Read in |
|---|---|---|
| boto3 | `uuid4` | `botocore/endpoint.py` of 1.26 and 1.43. The header dates from botocore's pull request 2599, of January 2022. |
| AWS CLI 2 | As boto3, since June 2026; before that none | aws-cli's pull request 10399 |
| JavaScript 3 | `crypto.randomUUID` | `@smithy/core` |
| Go 2 | `crypto/rand` | `aws/middleware`, `internal/rand` |
| .NET | `Guid.NewGuid` | `RequestContext` |
| Ruby | `SecureRandom.uuid` | `plugins/invocation_id.rb`. Its legacy retry handler numbers no attempts, so its every receive counts as a possible retry. |
| Java 2 | A new `java.util.Random` for each call | `ApplyTransactionIdStage` of 2.59.7, whose pipeline the synchronous client builds for each call |
| C++ | A Mersenne twister for each thread, seeded once | `PseudoRandomUUID` in `UUID.cpp` |
| Rust | A generator kept in the client | `DefaultInvocationIdGenerator` |
| PHP | MD5 of the host's name and `uniqid` | `Middleware.php`, `RetryMiddleware.php` |
| JavaScript 2, Go 1 | None | No such header in the former's `lib/`, nor in the latter's default handlers |

Java 2 does not use the system's randomness. We trust it since each call's generator is seeded from the nanosecond clock, so a snapshot has no state to copy.
PHP, Kotlin and Java 1 were [read later](bugs/silent-resends.md). Other clients need no entry: the list names whom we trust, so an SDK that nobody has checked is safe by default.

| For a doubtful ID | Outcome |
|---|---|
| Ignore it | Never merges, but every retry of five SDKs duplicates. |
| Add the client's address | Forks share it, and behind a load balancer everyone does. A retry uses a new port. |
| Store a key for the request and one for the ID | Exact, but doubles what these senders take of the dedup window. |
| One entry, tagged with the attempt's number and 56 bits for the request (chosen) | Four more bytes in the log and the row. The hash is unchanged, so keys that `ff4eea3` stored still match. |

A first draft kept every such send under its shared hash. A client with a constant ID and body would then have made each look-up read all its earlier sends.
Two entries prove an ID shared, so later ones go under a hash of their own.

**What remains.** If forks send equal messages under one ID, exactly one has arrived, and another's first attempt is lost on the way, that one's retry is merged. No header tells it from
the first one's own retry. A first attempt that arrives after its retry is stored again, as in SQS.

That is not rare under faults. With pauses and a 2 s client timeout, 22 of 509 retried messages of doubtful senders were stored twice in one 150 s recording, while the manual still
called their retries safe. Matching a late first attempt with a lone stored retry would end most of those, but it could be a fork's message, and a merge loses what a duplicate does not.
We kept the rule at first. [A third answer](bugs/overtaken-first-attempt.md) ended it.

## A change of `DeduplicationScope`
The scope is part of a named key, so a change forgot the last five minutes. For 35 minutes after a change, a send now first looks for its key of the other scope,
as a [widened queue](wide-queues.md) looks at former parts. That costs it one more commit. The time is by the wall clock, so it allows for two nodes that differ by half an hour.
Storing both keys always would double every FIFO queue's share of the window, for a change that most never see.

## The same header for other calls
See [late retries](late-retries.md) and [retried receives](retried-receives.md). `ReceiveRequestAttemptId` is ignored on standard queues, as in SQS, where an app might be sending a constant.

## Cost and limits
Every send takes a place in the dedup table for 5 minutes, not only those that ask for one. An
application's own resend, or a client without the header, is not covered, and needs a real ID.

`SdkRetryTest` drops replies under the SDK for Java, and `tour.py` forces a retry in both boto3 versions. `RetriesTest` has each SDK's headers; the other SDKs themselves are not run.
