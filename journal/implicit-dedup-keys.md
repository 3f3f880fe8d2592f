# Every send has a dedup key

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

## What was left, and what closes it
- **Equal bodies on one busy queue**, such as heartbeats, still rest on the 48 bits. SDKs number their
  attempts, and two first attempts signed in different seconds cannot be one call. So a first attempt carries its
  second beside the hash, and the stream keeps two such sends apart. What remains is a collision within
  one second, or one in which a retry takes part.
- **The subject is in the key**, not the name, so a queue that is deleted and created again does not take
  a resend for a duplicate of a message that died with the old one.
- **The hash is keyed**, so that a tenant cannot aim at another's keys, or at one bucket of the table.
- **A stale original.** A request can wait in the socket of a paused node while its retry goes elsewhere,
  succeeds and ages out of the window. So a loop that wakes from over 10 s closes its connections unread. Closing only
  those that it knows is not enough, since the kernel goes on accepting for a stopped process: new
  connections are turned away for a second too.

## The same header for other calls
A purge is keyed by it, or a late retry would take messages sent since. A receive records it, but asks for
an earlier attempt's messages only when it says that it is a retry: there a false match would give one job
to two workers. For the same reason `ReceiveRequestAttemptId` is ignored on standard queues, as in SQS,
where an app might be sending a constant.

## Cost and limits
Every send takes a place in the dedup table for 5 minutes, not only those that ask for one. An
application's own resend, or a client without the header (awscli 2.9), is not covered, and needs a real ID.

`SdkRetryTest` drops replies under the SDK for Java, and `tour.py` forces a retry in both boto3 versions.
