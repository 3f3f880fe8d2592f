# A policy of 0.2.0 locked its queue after the upgrade

**Fixed.** An independent test of upgrades gave a queue of 0.2.0 a policy whose `Resource` had `${region}` for its region. That release ignores regions, and enforced the policy.
Under 0.3.0 every call on the queue got 500, even one that would clear the policy. `tenant create --account-id` reads all policies on a loop, and so stopped its node.

## Cause

One parser both admitted policies and read the stored ones. 0.3.0 added a rule against variables to it.

## Fix

- Rules for admission are in `AccessPolicy.check`, and a stored `Resource` is never parsed. Filters have the same split.
- `AccessPolicy.of` cannot throw. A text that it cannot read denies everything, and its owner can still replace it.
- A variable is allowed in an ARN's partition and region, which are ignored. Reading the policy was not enough: an app declares its queue again at each start, and `AddPermission` checks the whole text again.
  Until the upgrade is finalized such a text is still refused, since a node of 0.3.0 would fail on it.

The parsers of `RedrivePolicy` and `RedriveAllowPolicy` have not been tightened since they were written, by their history. Subscriptions and topics' policies are new in 0.3.0.

## Tests

`StoredPolicyTest`, and `AccessPolicyTest.aStoredPolicyThatCannotBeReadDeniesEverything`.
