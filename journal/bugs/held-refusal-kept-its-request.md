# A held refusal kept a copy of its request

**Fixed.**

**Found by** an independent tester of tenants' isolation, in reading.

**Cause.** A refusal is held for up to 2 s after its call's memory has gone back to the budget. But its timer kept the exchange, with the parsed body, and the slot kept the head.

**Fix.** The refusal is written first, and `HttpCall.holdRefusal` lets go of the rest. All three kinds of held refusal go through it.

**Tests.** In `UnroutedFloodTest`, `aHeldRefusalKeepsNoCopyOfItsRequest` found 105 MB alive for 100 refusals before. `aHeldForgeryKeepsNoCopyOfItsHead` fails if the head is kept.

**Left.** A signed call that runs on futures keeps its head, of up to 32 KB, since a late callback may read it. Only its tenant's connections bound that.
