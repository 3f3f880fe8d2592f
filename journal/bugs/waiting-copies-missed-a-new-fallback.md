# Waiting copies were lost if their dead-letter queue had been created again

**Fixed,** for what is published once the cluster has version 8.

**Found by** an independent test of links. While 20 copies waited, a tenant deleted and created its dead-letter queue, and then deleted the subscribed one. No queue got them.

**Cause.** A `RedrivePolicy` gives a name, but [a fallback](waiting-copies-dropped.md) was a subject. The same mistake gave no fallback to a publish that was made while the name was free.

**Fix.** A fallback has a hash of its name too. A detour that is refused asks the catalog's majority for that name's queue, and judges its policy with the gateway's code.

**Rejected.** The topic's links would give the name, but not once the topic is deleted or the subscription ended. Comparing hashes of policies needs no judge, but would drop copies for a policy that is only reworded.

**Cost.** 8 more bytes for each fallback. Such copies wait while the catalog is silent, and keep the delay that was known at the publish.
If the topic's leader fails and the second queue is replaced as well, both before the cursor is saved, the third may get copies that the second had.

**Test.** `TopicLinkTest.aRefusedCopyGoesToTheQueueWithItsFallbacksNameIfThatAdmitsIt`, `TopicTest.aDetourFollowsItsFallbacksNameOnceTheCatalogAnswers` and `AudienceTest.aDeadLetterQueueThatIsAbsentIsStillNamed`.
