# A receive that cannot decrypt voids the last worker's receipt

**Fixed,** once 0.4.0 is finalized: [the shard claims only what can be read](../claiming-what-can-be-read.md). That is the last way in the table below.

**Found by** [a check of the manual against itself](../the-manual-against-itself.md), on three real nodes.

**How it showed.** A worker received a message and let its timeout pass. The master key was rotated, and the old one taken out of node 2's file. A receive there got 400 `KmsNotFound`, and the worker's delete then got `ReceiptHandleIsInvalid`, three times of three.
Without that receive, all three deletes succeeded. That breaks `REFUSAL_DID_NOTHING` and `VALID_RECEIPT_ACCEPTED`.

**Cause.** The shard claims before the gateway decrypts. [Handing the claim back](../encryption-at-rest.md#a-receive-that-cannot-decrypt) restores the receive count, but the record no longer knows the earlier claim.

**Test.** `UnreadableMessageTest.aGatewayWithoutTheKeyLeavesTheLastWorkersReceiptValid`, which fails without the fix.

## The attempt, which was undone

A standard queue's new claim kept the one before it, in the form that a move uses for this, and handing it back restored that. A FIFO queue kept none, since the 5 s of hiding would revive a lapsed receipt.
The queue engine's tests passed, and the story on real nodes ended in three deletes of three.

The simulator then failed one seed of 120, with `VALID_RECEIPT_ACCEPTED`: a receipt's delete was refused, and 2.6 s later its changes were accepted. Until a claim is back, the shard cannot tell it from one that a worker has, so it refuses the earlier receipt.
The attempt made a refused receipt work again. From reading, a held-up attempt at that refused delete could then win too.

| Way on | Why it was not built at first |
|---|---|
| The refusal writes the record, and drops the kept claim | Every slow worker's first refusal becomes a write, which races with the new worker's calls and with a replay. It is the likeliest fix, but a receipt that is used just then stays void. |
| The refusal waits to see whether the claim comes back | Nothing bounds that wait, and every slow worker would have it. |
| Check the key before claiming | Every receive would carry its node's key IDs, and the shard would read payloads. |
