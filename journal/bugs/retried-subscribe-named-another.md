# A retried `Subscribe` named another's subscription, or an invented one

**Fixed.**

**Found by** an independent test of the clients, which lost the first answer and ended the subscription before boto3's retry. If a colleague had subscribed the queue again with other attributes, the caller got that ARN, and later ended it.

**Cause.** A retry changes nothing, and answered with whatever subscription the queue had by then. If it had none, the answer had this attempt's own random ID.

**Fix.** It answers only with a subscription that has the attributes asked for, which a new call would be given too. Otherwise it gets 503, with the reason.

**Rejected.** An ID made from the call would let the retry give the first answer. But some SDKs repeat their calls' IDs, and a late `Unsubscribe` is safe only because no ID returns.

**Cost.** A retry also gets 503 if someone has changed those attributes of its own subscription in between.

**Test.** `TopicsTest.aLateRetryOfSubscribeNamesNoSubscriptionThatItDidNotAskFor`.
