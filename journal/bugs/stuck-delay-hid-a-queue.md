# A healthy queue could not be described while its topic's shard was down

**Fixed** from version 8. Before that these calls still get 503.

**Found by** an independent test of links. A topic's shard failed amid a change of a subscriber's delay. `GetQueueAttributes` and `CreateQueue` of that queue got 503 for the whole outage.

**Cause.** The new delay may not be shown until the topic's shard refuses older routes, and the entry had no other to show.

**Fix.** The pending entry keeps the policy and delay that it replaces. Both calls go by those until it is settled. A creation that asks for other ones waits as before.

**Rejected.** If the new ones were shown, a lagging gateway could still publish under the old once the shard is back. Remembering them in each node needs no new form, but a copy that skips a version would show one that is too old.

**Cost.** A second policy in the pending entry, which no quota counts. Reading those attributes amid their change asks the catalog's majority, since the change may have been answered elsewhere. Direct sends go by the new ones before they are shown.

**Test.** `TopicLinkTest.aQueueWhoseTopicFailsAmidANewDelayIsShownAndDeclaredWithItsFormerOne`.
