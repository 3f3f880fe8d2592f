# One tenant's policies stalled every node

**Fixed.** An independent test of tenants' isolation subscribed 100 queues to a topic with a long name. Each had a legal policy with 116 wildcards on `aws:SourceArn`. Then 96 connections listed the subscriptions.
Leaders were deposed, and 59 of a quiet tenant's 68 sends failed.

| Cause | Fix |
|---|---|
| `Glob` retried its last star, in quadratic time. | It keeps a bit for each length of the name, and reads the pattern once. |
| A listing judged 100 policies in one step, of 0.3 s. | `Turns` makes a step of each. |
| The first publish after each change of a topic judged all its queues' policies, up to 2,000, in one step. | `Audience` is gathered in steps too, and remembers each queue's last verdict. |
| A turn serves up to 64 clients, and every reply that has come, before it looks at the clock. | `CostlyWork` [measures](../bounded-work.md) a tenant's calls of SNS, and lets the loop go on between them. |

In one run of the same test afterwards, none of 1,228 sends failed and the slowest took 0.3 s, with three nodes and the clients on four cores.

## Cost

Each call of SNS reads the thread's processor time twice. A tenant whose calls take over a millisecond each gets about half of a loop. Sends, receives and deletes are not measured.

## Tests

`CostlyWorkTest` and `PublishingTest.aLargeTopicsSubscriptionsAreReadInTurns`, on a simulated clock. `AccessPolicyTest` compares `Glob` with a regular expression.
