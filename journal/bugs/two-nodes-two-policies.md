# Amid a change of a queue's policy, two nodes judged a publish differently

**Partly fixed.**

**Found by** the work on topics' links, from reading. It was not shown on real processes.

**How it showed.** While a new denial was unanswered, a node that had heard of it left the queue out of one publish, and a lagging node could address the next to it.

**Cause.** A link has only a hash of the policy, so each node judged by the policy in its own copy. The topic's shard took both, as they had the same version of the topic.

**Fix.** While a change is pending, a node remembers the entry that it replaced. It judges an older link by that, so the new policy begins at one point: when the topic's shard takes the new link.
Refusing publishes until then was rejected, since any subscriber's change would fail its topic's calls.

**Test.** `AudienceTest.oneVersionOfATopicHasOneAudienceWhateverANodeHasHeardOfANewPolicy` and `TopicLinkTest.amidAChangeOfPolicyEachLinkLeadsToThePolicyThatItWasMadeFor`.

**Cost.** A denial that is still unanswered does not yet bind. No format changes.

**Still open.** A node that starts amid the change, or has skipped the version before it, never saw the old policy, and goes by the new one. `itHasThatAudienceEvenOnANodeThatNeverSawTheOldPolicy` is expected to fail.
Our first attempt had no such gap, as it read the old policy from the pending entry, but that form was withdrawn. A verdict stored in the link would close it.

**What the fix broke.** A subscription's `Obstacle` still went by the pending policy. An independent test saw none shown while publishes were dropped. Both now ask one method: `MovedCopyTest.aSubscriptionShowsTheDenialThatPublishesGoBy` failed before.
