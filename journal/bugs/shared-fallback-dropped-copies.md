# A shared dead-letter queue did not get a copy for each subscription

**Fixed,** for what is published once the cluster has version 8.

**Found by** an independent test of links. One subscribed queue was absent, and 20 copies waited for another, which was then deleted. Their common dead-letter queue got only the first one's 20.

**Cause.** A publish left out any fallback that was an addressee too, to spare it a second copy. The manual promises one for each subscription.

**Fix.** That rule is gone. A detour has its own source in the inbox, so nothing depended on it.

**Cost.** A dead-letter queue that subscribes to the topic itself gets such a message twice: once as a subscriber, and once as a dead letter.

**Test.** `AudienceTest.aDeadLetterQueueThatStandsInForOneSubscriptionIsStillAnothersFallback`.
