# The cluster's tidying after a widening stopped a queue with one shard down

**Fixed,** for [every change](#any-change). Before version 8, the parts of a recent widening still stop if the first part fails amid a change.

**Found by** an independent tester of the clients. 317 s after a widening, receives and deletes on the sound part got 503 for as long as the other was down.

**Cause.** The catalog's leader then drops the queue's former widths. That is a change like any other, and no route is given until every part has it.

**Fix.** It first has every part answer, as an unasked widening does.

**Test.** `WideningTest.theEndOfLookUpsWaitsForAPartThatIsDownAndStopsNoOther` fails without it.

**The same elsewhere.** A source is also changed unasked when its dead-letter queue is created again. We first left that, since its dead letters need the change, and the tester showed that it stopped a wide source.
We made it wait for every part too, and the tester's script passed. But until the shard was back the source then acted as if it had no dead-letter queue, and so could deliver past `maxReceiveCount`.
A stop costs time, and that was a wrong answer, so we undid it. Now [the source's shard asks the catalog](../links-between-queues.md#dead-letters) for its target, so the wait is safe, and is back. `DeadLetterLinkTest.wideSourceWithAPartDownKeepsItsOtherAndIsMendedLater` failed before.

**Cost.** Sends go on looking in former parts until all shards are back, unless it is the first part that is down.

## Any change

A client's change, even of one tag, still stopped the whole queue: no route was given until every part had it. So did any change whose shard failed just after the check.

**Fix.** What dedup needs is less: that a part gets a call under a route only once *it* refuses older ones. So after 500 ms a loop gives the route anyway, and `PartGates` holds the calls for each part until that has the change.
A client's change also has every part answer first, so that it is seldom left pending.

- Giving the route with no gates would do for a tag. After a widening, a part that came back could answer a look-up and then take the same key under the narrow route.
- A part that was added lately also waits for the first part. A node with the narrow route asks only that one before it calls a receipt invalid.
  At first that held for as long as there were former widths, and an independent tester stopped 3 of 6 queues by a tag. From version 8 a pending entry says whether its width had been settled, and then no part waits for another.
- Serving under the *former* settings until all have the new ones only moves the problem to the switch, which again cannot be made at one instant without every part.
  So until the change is answered a call may go by either, and `GetQueueAttributes` waits for all parts, so that nobody is shown a setting that is not in force.
- With the first part down, the look-ups of a queue that had been narrow failed every send for the whole outage. They now end on time. That needs version 8, as a node of 0.3.0 would stop the queue.
  The first version decided that only after asking every part, which took the task's whole time. It passed its simulated test, and an independent tester showed it failing on real nodes.

**Tests.** `PartDownTest`, and `DeadLetterLinkTest.wideQueueThatIsTaggedWithAPartDownKeepsItsOther`. All failed before.

**Cost.** A round of questions before a wide queue's change, and one test of an empty map for each call.
