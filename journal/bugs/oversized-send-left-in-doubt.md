# An oversized send was left in doubt

**Fixed.** `OversizedRequestsTest` found it in CI.

**How it showed.** A first attempt with a body of over 1 MiB got 503, "An earlier attempt may have taken effect".

**Cause.** If a queue has changed lately, a refused send looks for its dedup ID, since older settings may have admitted it. Here it found a smaller message with the same ID. The first guess, a retry on a busy machine, was wrong.

**Fix.** No settings admit over 1 MiB, so `Send` makes that refusal conclusive.

**Test.** `OversizedRequestsTest.aMessageThatNoQueueTakesIsRefusedThoughItsDedupIdIsKnown`.
