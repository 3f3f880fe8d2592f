# A mass expiry behind a long delay holds up its queue

**Open.** Nothing is lost, and sends go on.

**Found by** [a check of the manual against itself](../the-manual-against-itself.md).

**How it showed.** On three real nodes that shared two cores, a queue held two million messages of 64 bytes, nearly all sent after one with a delay of a day. Its retention was lowered, so that they all expired. A receive got 503 after 10 s, and the next was answered 13.9 s after the change.
With no delay, the receive took 0.02 s. Each was run once. That breaks `KEEPS_SERVING`.

**Cause.** A floor [cannot pass a delayed message](../long-delays.md), so `ExpiryPass` finishes those behind it with a write each, and calls wait for it.

## Attempts

Both were undone. The times are of the same story on three cores, once each.

| Attempt | Result |
|---|---|
| Finish 16,384 in a turn, and not 1,024 | The receive was answered after 5.7 s, and not 11.8. But the wait still grows with the backlog, so the 503 would return at about four million. And each turn does 16 times the work on a loop that other queues share. |
| Let calls go on beside the pass | In the simulator, the receive got ten expired messages. |

Picks could also pass over what the pass has yet to reach. But a message has not expired until that has committed, so after a failover and a longer retention it would return, behind newer ones of its FIFO group.

A fix needs one write that closes them all: a cut-off time beside the floor. Every swap would have to be refused by it, and the view, its loader, releases and the recovery would each have to follow it. That was not built.

**Test.** `LongDelayTest.aMassExpiryBehindItHoldsUpNoReceive` is a `@KnownBug`. It compares the wait for 100,000 messages with that of a queue with no delay.
