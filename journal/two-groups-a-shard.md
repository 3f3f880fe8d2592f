# Two groups a shard, and the seam between them

**Decision.** A shard's stream and state store are separate Raft groups, and no operation needs both to commit together.

## The problem

A message's body and its state live in different stores, each with its own Raft group. Nothing can
commit in both at once, and on any replica either store may be ahead of the other by any amount.
Deliveries must still be exclusive, deletes final and counts exact.

## Options

Both were only reasoned about. We built the second.

- **One group for both.** There is no seam: a count is one barrier and a read. But every claim and
  delete queues behind 4 KB bodies in the same replication window, a stream that refuses sends takes
  receives with it, and neither store can be tested or replaced alone.
- **Two groups, and no operation that needs both.** A send touches only the stream, because a waiting
  message has no record. A claim or delete touches only the state store. Cleanup, purges and moves
  are sequences of idempotent steps, each of which can be worked out again from committed state.

The price is a second barrier on counts and empty receives, a second election after a failure, and
the rules below.

## The rules of the seam

1. **Every write names how much of the other store it relies on** (`Stores`). Two barriers are not a
   consistent view: a message can be sent and deleted between them. A count is given only when each
   local replica has all that the other relies on. On a settled leader that always holds, so we
   repeat the barriers a few times in place of keeping a list of waiters. The position includes the
   number of accepted losses, since an index alone can fall after one.
2. **The view does not care which store is ahead.** See [the view](queue-view.md).
3. **A record copies the message's tag.** A replica whose stream lags can then still tell which FIFO
   group or delay a claim belongs to. A plain message's tag takes one byte.
4. **Bodies are read before the claim.** The other order would hide a message, and use up one of its
   receives, for a body that could not be had. An unreadable message is set aside for a second.
5. **A write proves itself; a read needs a barrier.** A valid delete goes straight to its swap. A
   refusal, a repeated delete and an empty receive each pass a barrier and are judged again. That was
   not enough for a refusal that rests on the time. The fault harness saw a FIFO delete answered as
   lapsed and then take effect, because a barrier does not wait for an earlier attempt that has yet to
   commit. Such a refusal now swaps the record too.

A claim cannot know the revision that it will get, yet its receipt is that revision. The record stores
0 for "my own revision", and the next swap writes the number out.

## Do the tests notice?

The story tests all passed at their first run, which showed little. So we planted twelve bugs in the
engine, one at a time. Eight were caught at once.

| Planted bug | Caught by |
|---|---|
| A verdict without a barrier | `cutOffLeaderGivesNoAnswerOfItsOwn` |
| Any receipt deletes | `nextClaimVoidsTheReceiptForGood` and two field reports |
| A late append delays a message that is already claimed | `everyReplicaAgreesWithAFullScanOfTheStores` |
| A purge releases a body that is being moved | `purgeWaitsForAMoveAndKeepsItsBody` |
| A repeated move gets a new number | `eachMessageArrivesOnceThroughPowerCuts` and one more |
| A FIFO reply may skip its group's head | `replayDoesNotOvertakeAHeadThatAnotherWorkerHolds` |
| A FIFO refill may leave a gap | `eachGroupIsFinishedInOrderByCarelessWorkersThroughFailovers` and one more |
| Records are retired at once | `bodiesGoPromptlyAndRecordsAfterFiveMinutes` |
| No consistency check | Nothing; now `nothingIsCountedWhileTheStateReliesOnMoreOfTheStreamThanIsHere` |
| Loading ignores retired keys | Nothing; now `viewLoadedWhileItsStreamIsMinutesBehindLeavesRetiredMessagesOut` |
| The sweeper forgets only a released prefix | Nothing, though a test was named for it; that test is now harsher |
| No reload of a view that ran ahead of the log clock | Nothing, even with a test written for it |

The last was a guard against a wrong guess: that a paused leader's log clock would jump, and end
leases that its successor still honours. The clock counts a pause as an outage, so a deposed leader
is ahead only by the moments until it steps down, and that much real time has passed. We removed the
guard and kept the test.
