# After a loss, a receipt waited for a move that nobody could make

**Fixed.** Nothing was lost.

**Found by** the simulator, once workers held messages whose sends a loss took.

**How it showed.** The survivor's stream lacked a send and its move, and its state store had the lease. The receipt got 503 until five minutes after the lease's end.

**Cause.** A lease whose body is lost is set aside until its source sends the message again, and its receipt waited for that. Here the source had lost the message too.

| Option | Verdict |
|---|---|
| Give up if the source is on this shard and lacks the body | The source may await the message itself, or be another shard with a loss of its own. |
| Give up once every shard is level | That never comes while a node is down. |
| **Use the receipt on the lease that is set aside** | Chosen. Nobody need know whether the message will come. If it does, it gets the lease as the receipt left it. It also ends the rule that gave up on topics' copies. |

The lease and its hand-over are swaps of one note, so one of them wins. A lease that was purged before the loss now keeps no claim, or its receipt would pass for the one that deleted it.

**Test.** `UndoneMoveLeasesTest.receiptWorksThoughItsSendAndItsMovesAreLost`, and the simulator's `MoveLedger`.
