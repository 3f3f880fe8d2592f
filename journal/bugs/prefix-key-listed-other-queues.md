# A key with a prefix saw other queues' names

**Fixed.**

**Found by** an independent test of access rules, on real processes.

**How it showed.** `ListSubscriptionsByTopic` showed it every subscribed queue, with its backlog.

**Cause.** Only `ListSubscriptions` filtered by the key's scope.

**Fix.** Both listings share the filter. The calls on one subscription had a like gap for a partner's queue, which `Subscribe` already held to the prefix, and now hold every queue to it.

**Test.** `SharedTopicsTest.aKeyWithAPrefixIsShownOnlyTheQueuesThatHaveIt`.

**Cost.** Such a key can no longer end the subscription of a partner's queue outside its prefix.
