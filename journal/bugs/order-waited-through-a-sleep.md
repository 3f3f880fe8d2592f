# The catalog's survivor obeyed an order that had waited through its sleep

**Fixed.**

**Found by** reading, after [the late order to accept a loss](late-order-to-accept-a-loss.md). It was shown on simulated nodes, and not on real processes.
The survivor was suspended with the order on its way, and `accept-loss catalog` got 503. The other two replicas were started with their data. The survivor woke, cut off from them, and obeyed. A queue whose creation they then acknowledged was lost.

**Cause.** The order's age was measured on the steady clock, which stops with the machine.

**Fix.** It is measured on the [cluster clock](../suspended-machines.md). That alone would miss an order in a socket, which is the first frame that the sleeper reads. So the survivor first has the order's sender answer a ping.
So does the node that carries out `delete-lost`. A shard's survivor hears the time when it asks the catalog.

**What is left.** A survivor that is suspended just after that check has accepted the loss, though its command got 503. That is the case of [nodes that were named as gone](gone-replicas-served.md), and start with their data.

**Test.** `LateAcceptanceTest.orderThatWaitedThroughASuspensionUndoesNoChangeOfTheCatalog` failed in both cases before.

**Cost.** One more round trip for each such order. A gap in the survivor's clock during the command gives 503.
