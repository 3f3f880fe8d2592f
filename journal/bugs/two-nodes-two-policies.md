# Amid a change of a queue's policy, two nodes judged a publish differently

**Fixed.**

**Found by** the work on topics' links, from reading. It was not shown on real processes.

**How it showed.** While a new denial was unanswered, a node that had heard of it left the queue out of one publish, and a lagging node could address the next to it.

**Cause.** A link has only a hash of the policy, so each node judged by the policy in its own copy. The topic's shard took both, as they had the same version of the topic.

**Fix.** While a change is pending, a node remembers the entry that it replaced. It judges an older link by that, so the new policy begins at one point: when the topic's shard takes the new link.
Refusing publishes until then was rejected, since any subscriber's change would fail its topic's calls.

**Test.** `AudienceTest.oneVersionOfATopicHasOneAudienceWhateverANodeHasHeardOfANewPolicy` and `TopicLinkTest.amidAChangeOfPolicyEachLinkLeadsToThePolicyThatItWasMadeFor`.

**Cost.** A denial that is still unanswered does not yet bind.

**What that missed.** A node that started amid the change, or had skipped the version before it, never saw the old policy, and went by the new one.
From version 8 the pending entry of a subscribed queue holds the policy that it replaces. That text is not charged, so a full catalog can still withdraw a grant. Only publishes and `Obstacle` go by it: [showing it as the queue's own](stuck-delay-hid-a-queue.md) was wrong.
A node that still cannot know it, as before the upgrade is finalized, answers that topic's publishes with 503 until the link has followed.
`TopicLinkTest.soItDoesOnANodeThatStartsAmidTheChange` and `AudienceTest.aNodeThatCannotKnowTheOldPolicyAddressesNobodyUntilTheLinkHasFollowed` failed before.

**Rejected.** A verdict in the link: those that 0.3.0 made have none, so each queue's first change would keep the bug. The 503 alone: it lasts as long as an outage of the catalog, and a publish must need only its shard.

**What the fix broke.** A subscription's `Obstacle` still went by the pending policy. An independent test saw none shown while publishes were dropped. Both now ask one method: `MovedCopyTest.aSubscriptionShowsTheDenialThatPublishesGoBy` failed before.
