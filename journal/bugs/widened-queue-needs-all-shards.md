# A queue that was widened unasked needs all its shards

**Fixed** for receives, for sends with no ID, and for bursts. **Impossible** for a send whose dedup ID or invocation ID picks the part that is down.

**Found by** the authors of [the widening](../widening-unasked.md), who accepted it. It takes the loss of a shard's majority, which is two nodes.

**Receives.** One asked the parts in turn, and waited 10 s at a dead one though others had messages. On five real nodes with two killed, four workers got 5 messages in 20 s.
Now a part whose shard is silent is asked last, and the router keeps a call of its own there to notice its return. The same workers got 987. A receive that finds the other parts empty still waits and gets 503, since it may not answer empty.
A marked retry still asks every part first, as its earlier claim may be at any.

**Sends.** A send's dedup key picks its part. Take two histories in which that part's shard goes silent and a send arrives: in one the part has stored that key and its answer was lost, and in the other it has not.
The other shards see the same in both. Storing the send elsewhere duplicates it in the first, and acknowledging it unstored loses it in the second. So it must wait, as every send does on a narrow queue whose shard is down.
Widening nothing unasked would avoid the case. We kept it: a send's chance to meet a dead shard is the same at any width, and the busiest queue would be left to one node.

We looked at letting a *first* attempt go elsewhere, with retries looking in both places. But a first attempt can arrive after its own retry, and a proxy can repeat it.
That copy may be in the silent part, so the two histories are the same again.

**Sends with no ID.** Their key is the gateway's own, and no other request can have it. So it is moved on until it picks a part that answers.
The silent parts are noted once for each request: a second run under a newer route must make the same key, as the first may have stored it. `WideQueueTest.sendsThatNoRetryCanRepeatKeepAwayFromASilentPart` failed before.
An independent test of that fix found them still failing after a recent widening, since they were looked up in former parts. They now are only if the width has changed under their own request.

**Bursts.** To shorten a cold start, the wait before a widening had been cut from 30 s to three sightings, and the test's bursts from 20 s to 4. So 5 s of load widened a queue for good.
It is 30 s again, and `burstsAndLoadsThatOneNodeCarriesLeaveItNarrow` has its bursts of 20 s back, with which it failed. A queue that really outgrows its leader is now slow for about 25 s longer, unless its `Width` is set beforehand.
Narrowing a queue again would give both, but needs parts that are drained and retired.

**Tests.** `WideQueueTest.aSilentPartHoldsUpNoReceiveUntilTheOthersAreEmpty` of the gateway failed before, and `SlowShardTest.aShardIsSilentUntilItIsBackThoughCallersKeepAway` holds the router's half.
`AutoWideningTest.eachPartThatHasAMajorityGoesOnTakingItsSends` holds what is promised of sends.

**Wrong guess.** At first a shard was silent only once a call had stalled there. Each loop then lost a worker for 10 s to each dead shard, and the workers got 13 messages.

**A regression.** We then took a shard that had not been heard for 8 s for silent. An independent tester of the fix found that a worker with jobs of 10 s so stuck to the part of its last delete, and starved the rest.
Now only an unknown leader or a stall counts, which the router's test holds too.

**Cost.** One small call to each silent part. A shard that falls silent with its links open still holds up the first receives that meet it.
