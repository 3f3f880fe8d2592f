# Calls that reach no shard were not slowed

**Fixed for clients that wait for their answers. Open for those that do not.**

**Found by** the authors of [credit](credit.md#open), which moved all turns into the router. Version 0.1.0 had held these calls too.

**Cause.** Listings, malformed calls and calls for absent queues never reach a router. Wrong signatures were held only while a router had calls waiting, which a flood of them does not bring about.

**Fix.** `UnroutedCalls` counts them for each tenant, and for all strangers together. Above 200 a second on a busy node their answers are held, as refusals for overload already were.

**Test.** `UnroutedFloodTest`. Ten connections got 20,000 answers in 2 s before, with each of five kinds of call, and now under 1,000. Its loop's load is set by hand. A quiet tenant's delay on real processes was not measured.

**What went wrong on the way.** The first form kept a call for its whole hold after its client had gone, so that nothing bounded the held calls. `HttpCall.hold` now ends it at once.

**Cost.** On a busy node, an honest program with over 200 such calls a second waits 0.2 to 2 s for each. Held listings keep their part of their tenant's memory for large answers.

**Open.** A client that hangs up and dials again is not slowed: `aFloodThatHangsUpAfterEachCallIsSlowed` is expected to fail. A new connection has no tenant, and behind a proxy no address of its own.
Health checks, the console's files and a `CreateQueue` that succeeds are not counted.
