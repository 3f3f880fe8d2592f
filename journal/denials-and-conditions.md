# Denials and conditions in policies

**Decision.** One evaluator, `gateway.policy`, enforces `Deny`, wildcards and four condition keys, and refuses the rest. STS answers `GetCallerIdentity` and nothing else.

## The problem

A trial of 0.2.0 as a new user could not apply `terraform-aws-modules/sqs` with only a name: the module always reads the caller's identity.
The policy that CDK's `enforceSSL` writes was refused, and so were those that MassTransit and NServiceBus write for a topic.

## Choices

| Question | Options | Choice, and why |
|---|---|---|
| A `Deny` binds the owner, whose calls never read the policy | The cache of parsed policies; a parsed policy in each route; bits in the route | Bits. The cache holds 512 K characters, and 60,000 queues with CDK's policy of some 250 would be 30 times that, so most calls would parse JSON. A route is replaced at each change, so eight bits (four actions, with and without TLS) remember what passed. A queue with no documents tests one flag. |
| A policy can deny its own removal | Let it, as SQS does for all but the root user; refuse such a policy, as KMS does; exempt the policy itself, as S3 does for root | The exemption. Every key is the account's root here, and the operator has no command to edit a queue. Refusing would fail an unchanged Terraform plan. |
| TLS that ends at a proxy | Trust `behindTlsProxy`; demand `X-Forwarded-Proto` | The header. With the setting alone, a client that dials a node's plain port by mistake would count as secure, which is the mistake that the policy exists to catch. A key's holder who reaches that port can still forge the header. |
| `Allow` for `*` | Any tenant; refuse | Refused, unless a condition rules out all clients' own calls. In AWS it also admits unsigned calls, which are not served, so it would mean something else here. `ForAllValues` and `IfExists` hold when the key is absent, and so do not count. |
| The identity's ARN | A user for each key; the account's root | The root. Plans put that ARN into `Principal`, where a user would be refused. |

0.2.0 reads no policy for an owner's call, so it would pass over a denial. Everything but a plain grant therefore waits for `upgrade finalize`.

## An independent check

In [the recorded fault runs](topics.md#an-independent-check), denials and grants were set and lifted all the while. None of 5,852 messages was taken against its policy, and none of 3,678 was refused against it.
Twenty policies for another tenant's topic, written in the usual ways, each admitted or barred it rightly. The page's example refuses plain calls, and its owner can lift it. Its TLS half was not tried.
