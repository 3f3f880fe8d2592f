# A repeat was refused before its trace was looked for

**Fixed,** but for the repeats in the last table. This follows [an earlier fix](refusal-after-unmarked-attempt.md).

**Found by** a review of the manual, and an independent test of clients that repeated requests byte for byte. A call took effect, something changed, and its repeat got a final 4xx.

| What changed | Cause | Now |
|---|---|---|
| The queue, its policy or its tenant's standing, for a send with only a dedup ID | Only an invocation ID led to a look-up. | The owner's dedup ID does too. |
| A setting that makes the send invalid | Only "no queue" and "denied" led to one. | Any refusal but a quota's does. |
| What a change of the catalog names, such as its dead-letter queue | That was checked before the call had a stamp. | `Exchange.expectChange` has the note looked for. |
| The key was revoked, or has expired | Nothing was known of the key. | 503, if the request was signed no later than the second in which it ended. |
| A setting that refuses one entry of a batch, or the storage quota | A first attempt was taken to have no earlier copy. | Under a unique ID it is looked up like a retry, and gets its original's ID. |

**The key's last second** was first left out, since a new call in it must get the plain refusal. Now `RevokeKey`, `RotateKey` and `RemoveTenant` answer only in the next second, so no call that follows them is signed in it.

**A key that ends amid the call** was missed, as an independent test of the fix showed: the rule ran only at arrival, and a later check or a shard gave the plain refusal. It now lies in `SignedCall`, where every call ends. An admitted call needs no clock, since its key worked as it arrived.
So a long poll with an ID that a revocation ends gets 503 too, which names the refusal. The two tests that begin with `aRepeatIsInDoubtIf` failed before.

That test's rerun then gave one 403 to a receive amid its tenant's removal. A receive that is stopped on the way to its shard looks for no trace, so under a unique ID it is now in doubt. `aReceiveIsInDoubtIfOnlyItsShardHasHeardThatItsTenantIsShutOut` failed before.

**A send with only a dedup ID** was missed too, by the same test's finding. A revoked key's request cannot be verified, so it is not parsed: `RequestIds` searches its bytes for the names of a dedup ID or a group. A false match gets 503 for 403, in the same short time. `aSendWithOnlyADedupIdIsInDoubtOnceItsKeyHasEnded` failed before.

**Such a send amid a suspension** was the case between those two, as the next independent test found: 5 to 31 refusals in a run. Its shard stopped it, so no trace was sought, and `SuspendedCalls` put only a call with an invocation ID in doubt. That class now asks `RequestIds` too. `aSendWithOnlyADedupIdIsInDoubtIfItsShardStopsItsCaller` failed before, in its four cases of a suspension.
A wrong guess was that a publish drops its body before `RequestIds` reads it. Only the actions on futures do, and none of them has a dedup ID: that test's two cases of an ended key passed before.

**Rejected.** Keeping a revoked key's secret, so that its calls could look for their traces. That is exact, but a leaked key would go on spending its tenant's quota and asking for dedup IDs.
Also 503 for every forgotten receipt after a purge: each worker that held a purged message would retry in vain, to spare a repeat whose message is gone either way.

**A node that had started since the revocation** knew nothing of it. We planned to keep ended keys in the catalog, but the node needs only a bound: any unknown key may have ended as late as its own start, or the last revocation that it had no room for.
That stores nothing and works before finalizing. A client with a wrong key and a slow clock gets 503, which names the refusal, until its clock passes that start. `aRepeatIsInDoubtThoughItsNodeHasStartedSinceTheRevocation` failed before.

**Throttling** comes before any look-up, and must, or a flood would be served. So a throttled request with an ID gets 503 under the same error code, by which SDKs slow down. Reads get it too, since the gate has not parsed the action; STS, which only reads, does not.
`KeysAndQuotasTest.aThrottledCopyOfAStoredSendIsNotToldThatItDidNothing` failed before.

**A clock that is ahead** mostly gives itself away, as a tester (a model) noted: its repeat is not signed at the node's time. So a signature that is over 2 s off, either way, may be of a copy that was taken up to 5 minutes ago, the longest that a proxy may hold one. On a real node, a repeat from a clock that was 60 s ahead got 403 before, and now gets 503. A revoked client with a wrong clock gets 503, which names the refusal, for 5 minutes.

**That rule first went too far.** It took 15 minutes off the signature, and also held against the node's start. A second tester (a model) sent a mistyped key to a new node, from clocks that were 5 s and 120 s off, either way. The release of format 8 gave 403 to all four, and this one 503, so each restart would have hidden a typo behind retries for 15 minutes.
Now only a key whose end the node has seen has its clock doubted. The price is the repeat that needs a revocation, a restart and a fast clock together. A mistyped key with a slow clock still gets 503 after a start, for as long as that clock lags: it looks just like a late repeat from a right one.

What is left is a repeat that is just as late as its clock is ahead. A client that is 5 s ahead sends at 0 s, its key is revoked at 1 s, and the repeat comes at 5 s. Or a client with a right clock makes a new call at 5 s. The node gets the same bytes at the same time. 503 for all that is signed within 15 minutes of a revocation would deny every revoked client its 403 for that long. Each node could keep the highest signed second that it has admitted under a key, but the first copy may have gone through another.
Only a trace can tell, and that needs the ended key's secret and account: a table in the catalog, with a budget and an expiry, and a path on which a leaked key still causes look-ups. It was not built.

**That case stays open.** A shard could tell those histories apart by a trace, so four designs were weighed:

| Design | Why not |
|---|---|
| Keep the ended key's secret, and seek traces as for a suspended tenant | Exact for sends and receives. But a leaked key would pass the gate for 5 more minutes, and spend its tenant's quota. |
| Seek traces with no secret, by the invocation ID alone | Actions would run on requests that nobody has verified. |
| Mark a key in the catalog when a fast clock first uses it | Only marked keys would get 503. But the mark must precede the call's effect, so a slow node in an outage of the catalog would refuse everyone. Clocks that are under 2 s ahead escape it. |
| 503 for 5 minutes after a key's end, for all that may write and has an ID | Built in a3f8db7e, and taken back. Every stock SDK sends an ID, so every revoked producer and worker saw 503 for 5 minutes, where SQS and the last release give 403. `StoredDataTest` failed, and `ShutOutTest` had to be loosened. |

So a signature of just now is believed, and an action that ends a key answers in the next second. A tenant's own first left 200 ms for the change to spread, and now [waits for every node](nodes-answered-by-a-lagging-copy.md). Reads are told apart by `X-Amz-Target` or a leading `Action=`, with no parsing, and get 403 at once: that is how people check a revocation.
A node that had started since a revocation took the key for a mistyped one, and believed a clock that was seen to be wrong. So a key's removal now records a fact among the catalog's notes, under a hash of its ID, and a node that never saw the key go finds it there. That is an existing stored form.

Such a node knows only that the key had ended when it caught up. On real nodes, new sends got 503 for up to a second after a restart: 16, 1, 4 and 19 sends, made 50 ms apart. So a node now waits for the next second before it listens, which adds half a second to a restart on average. A first start hides that behind its warm-up. That alone left an emptied node in doubt for a second more, since a note's age is rounded down. So a node also keeps the second in which it saw each row of notes change.
A time in the note would need no wait, but a removal can commit at any time after it was proposed, so that time is no bound. `ShutOutTest.aNodeThatHasJustStarted...` failed before.

**A policy that has come to refuse a repeat.** The simple rule, 503 for 315 s after any change of the queue, would tell a stranger that the queue exists. So a receive and a purge look for their traces, which a stranger has none of.
A delete, a change of visibility and a removal by ID read their message. If its record is still the one that their handle names, no copy has taken effect. The first attempt gave 503 to whoever held a handle of the queue, and `TenantIsolationTest` rightly failed: a stolen receipt revealed the queue.
Move tasks are their owner's alone, and get 503 for 315 s.
`GuardsTest.aProxysRepeatOfACallOnMessagesIsInDoubtOnceAPolicyRefusesIt` repeats every such action on a real node, as the owner and as a partner. It replaces a test on a fake shard that kept no purges.

**What stays.** A repeat still gets the plain refusal in these cases. In each, it has the same bytes as a new call, and meets the same state or may not ask for it. So 503 for the one is 503 for the other.

| Case | Who would get 503 for ever, or learn too much |
|---|---|
| Its key has ended, and it is as late as its clock is ahead. Only this one has left a trace, which a node could seek if it kept ended keys' secrets. | Every holder of a revoked key, for 5 minutes |
| It is a receive under a doubtful ID, or whose deliveries have been replaced. The record is the same had another worker made the first. | Every worker that is denied |
| Its signature has expired | Every slow clock, and SDKs correct theirs by that 403 |
| It is a receive, delete, change of visibility or purge whose queue or record has gone | Every worker of a deleted or purged queue. The first copy's effect has gone too. |
| It is a partner's send with a dedup ID | Any stranger could ask what the owner has sent. |

**Cost.** For 315 s after a queue's change, an invalid send can take one more commit. So does each send under a unique ID that a setting or the storage quota refuses. The actions that end a key take about a second longer.

**Tests.** In `RefusedRepeatTest`, `aDedupIdIsTraceEnoughWithNoInvocationId`, `norForAQuotaThatHasFilledSince` and those that begin with `aRepeatOf` or `aRepeatThat` failed before. So did `aRepeatIsInDoubtIfItsClockIsSeenToBeWrong`. `aMistypedKeyIsPlainlyRefusedThoughItsClockIsWrongAndItsNodeIsNew` failed under the first rule for clocks. `RevokedKeysTest` has the node that started since. `aRepeatIsInDoubtThoughItIsAsLateAsItsClockIsAhead` is expected to fail.
