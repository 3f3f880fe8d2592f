# The forms of a request

**Decision.** The gateway serves every form that HTTP/1.1 and Signature Version 4 let a client send. It repairs nothing that they forbid. The usual request meets each rare form as one untaken branch.

## The problem

The parser and the checker were written from what SDKs send. A trial found three lawful requests that got 403 or 400: an endpoint that ends in `//`, a signature dated by `Date`, and a whole URL as the target.
So we read both against RFC 9112's requirements for servers, AWS's page on dates in signatures, botocore 1.43's signer, and the signing suite of `aws-c-auth`.

## What was refused, and is served now

| Form | How |
|---|---|
| A whole URL as the target | The path's offsets skip the origin, which replaces `Host` in queue URLs. The signature is still checked against `Host`, since that is what the client signed. |
| Empty lines before a request | Skipped while the connection is idle. Skipping them in the parser would have started the 10 s for a request, and closed a sound connection with 408. |
| Chunk extensions, trailers, padded sizes | More states in `BodyFraming`, and 32 KB of them at most |
| A repeated, equal length; `HTTP/1.2`; bytes above ASCII in a target | Taken as they are meant |
| A path signed in its normal form | Tried second, and only if the path is not normal |
| `Date`, or `X-Amz-Date` in the query; presigned URLs | The decoded text is put behind the head, so everything later still works on offsets. |
| `Authorization` in another case, with quotes, or with blanks for commas | One scanner for all, as long as the old one |

Of the suite's 76 signed requests, 69 give its canonical request. Six are no valid HTTP, with a space in the path or a folded line. One adds a session token after signing, and Tideq has no such tokens.

**Cost.** Parsing a usual head and checking its signature, on a busy machine, in four alternated runs: 1,689, 1,529, 1,689 and 1,592 ns before, and 1,643, 1,612, 1,590 and 1,647 after. Each is the best of 40 rounds of 100,000. No difference shows.

**A wrong guess.** `Date` was first read by Netty's `DateFormatter`, which is made for cookies and takes almost anything. `SignatureFuzzTest` got a 500 from a junk date within a second. The JDK's strict formatters replaced it.

## Not taken

| Option | Why not |
|---|---|
| Normalising the path once, in the parser | It was the first plan. But `//metrics` would then reach the page that `deploy/haproxy.cfg` guards by its exact path. And a client that signs `//` as it sends it, which worked before, would be refused. |
| Bare line feeds and folded lines | A server may accept them, but no client may send them, and they are how a proxy and a server come to disagree. |
| 400 for a missing `Host` | The RFC demands it. No signature is valid without one, so it would only break hand-written health checks. |
| 501 for an unknown transfer coding | SDKs retry a 5xx. |
| A presigned URL's seven days | Late requests are recognised on the grounds that no signature outlasts 15 minutes. |
| `UNSIGNED-PAYLOAD` | The body is the call. Without it a captured head could carry any other. |
| A default for `maxReceiveCount` | AWS's model says 10. But users' reports from 2018 and 2025 quote the service refusing a policy without it, as we do. |

## Policies and ARNs

An action may have IAM's wildcards. The policy is stored as it was written, and the last release fails on an action that it cannot name, so such a policy is refused until the upgrade is finalized.
Expanding the wildcard when it is stored would have avoided that, but then Terraform would read back another policy than it wrote, and plan a change for ever.

An ARN's partition follows from the caller's region, by the prefixes in botocore's table of partitions.
