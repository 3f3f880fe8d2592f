# Calls that reach no shard were not slowed

**Fixed for all work that has a tenant. Impossible for the cost of a connection itself.**

**Found by** the authors of [credit](../credit.md#open), which moved all turns into the router. Version 0.1.0 had held these calls too.

**Cause.** Listings, malformed calls and calls for absent queues never reach a router. Wrong signatures were held only while a router had calls waiting, which a flood of them does not bring about.

**Fix.** `UnroutedCalls` counts them for each tenant, and for all strangers together. Above 200 a second on a busy node their answers are held, as refusals for overload already were.

**Test.** `UnroutedFloodTest`. Ten connections got 20,000 answers in 2 s before, with each of five kinds of call, and now under 1,000. Its loop's load is set by hand. A quiet tenant's delay on real processes was not measured.

**What went wrong on the way.** The first form kept a call for its whole hold after its client had gone, so that nothing bounded the held calls. `HttpCall.hold` now ends it at once.

**Cost.** On a busy node, an honest program with over 200 such calls a second waits 0.2 to 2 s for each.

**A client that hangs up** was not slowed at first, since a listing was held after its work. It is now held before, and dropped if its client goes: `aFloodThatHangsUpAfterEachCallIsSlowed` had 20,000 listings run, and now under 1,000.

**What no node can do.** A flooder's new connection and an honest client's are the same until the signature has been read and checked, and behind a proxy they have one address. So that much work is done for both.
Health checks, the console's files and a `CreateQueue` that succeeds are not counted.
