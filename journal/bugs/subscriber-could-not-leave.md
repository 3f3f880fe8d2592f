# A subscriber could not leave a topic

**Fixed.** No release had it.

**Found by** a review of [the fix before](subscription-calls-passed-guards.md), and shown by [the test of every guard](../testing-every-guard.md).

**How it showed.** `Unsubscribe` got 403 while the topic denied `sns:*`, or its owner was suspended. The owner could thus tie a partner's queue to its topic.

**Cause.** That fix bound all calls on a subscription alike.

**Fix.** `QueueAccess.checkParty` always lets the queue's tenant leave. Its other calls stay bound, and so does the topic's owner.

**Test.** In `GuardsTest`, `aSubscriberThatIsDeniedEverythingCanOnlyLeave` and `aSuspendedTenantsPartnerCanOnlyLeave`.

**Cost.** A topic that denies calls without TLS cannot refuse this one.
