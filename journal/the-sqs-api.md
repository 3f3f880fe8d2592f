# The API is Amazon SQS's

**Decision.** Tideq speaks SQS, in both its protocols, so that stock clients work unchanged. Where SQS is weaker it is stricter. The actions have since been [rebuilt](actions-in-place.md).

## The problem
Three thousand apps have to move onto this service. Whatever API it has, each of them needs a client
with signing, retries and long polling, and many use a framework such as Celery or Spring on top.

## Options
Only the first was built; the others were reasoned about.

| Option | For | Against |
|---|---|---|
| SQS, in both its protocols | Its model is the product's: receipts, visibility timeouts, dedup IDs, dead letters. Clients exist, and they are tests that we did not write. | HTTP, JSON and a signature on every call. Some of its rules are weaker than our promises. |
| Our own binary protocol | The cheapest calls | A client to write and keep up for each language |
| AMQP | Clients exist | A delivery belongs to a connection, so a node's death redelivers all that its clients held |

Where SQS is weaker we are stricter, and `docs/reference/sqs-compatibility.md` lists each case. No framework
that we tried minds.

## How it is built, and why
- **One request model.** Query's flat fields are reshaped into the tree that JSON gives, and actions
  write through one `Output`. The second protocol is a reader and a writer, and no action knows of it.
- **An action has two steps**, reading its parameters and running on a route. Only the second is
  repeated when a route is stale, so a body is hashed once and a made-up dedup key survives the repeat.
- **A refusal that rests on the route is confirmed.** A node with an old copy of the catalog would
  refuse a message that a raised size limit now allows, or a tenant that has just been granted access.
  Rather than remember this in each action, `Routes` catches whatever the second step throws, and asks a quorum first.
- **IDs and receipts store nothing.** An ID is (subject, sequence) under one AES block, so a duplicate
  gets its original's ID from the sequence number alone. Random IDs would need an index of 2 billion entries.
  The price: a dead letter keeps an ID that names its old place, so finding it by ID is a scan.
- **Another tenant's queue does not exist.** `AccessDenied` would tell a stranger which names are in use.

## Bugs that tests found
- **A new connection's first request was sometimes never answered.** Every SDK test passed, since the
  SDKs retried, but one took 30.2 s and one 61.6 s: the read timeouts of Java and boto3. A channel was
  registered with its loop from another thread, and could be read before its handlers were added. Look at
  the times of tests that pass.
- **Repeated headers were signed in the wrong order**, because Netty's value iterator did not give them
  in the order sent. Found because the tests sign with the AWS SDK, and not with code of ours.
- **A dead letter was listed under another ID** than it was sent and received with. We had meant to document
  that; the history checker took it for a missing message and a strange one, and so would a user.

Jazzer found nothing in a minute each of signed JSON (466,000 inputs, and 412,000 with the final reader), signed forms (365,000) and raw
HTTP (1.0 million), or in 30 s of receipts and IDs (1.8 million).
