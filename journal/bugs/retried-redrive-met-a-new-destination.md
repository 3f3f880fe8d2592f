# The retry of a redrive by ID was refused after its destination was created again

**Fixed.**

**Found by** an independent test of the core.

**How it showed.** `RedriveMessageById` took effect, its destination was deleted and created again, and the SDK's retry got a final 404.

**Cause.** A shard knows a call's attempts by a hash that includes the destination's subject. It took the retry for another call, and the gateway passed its refusal on as true of every attempt.

**Fix.** If the destination's name had a deletion lately, such a refusal speaks only for its own attempt, so a retry gets 503. Leaving the destination out of the hash would tell two callers with different destinations that both had succeeded.

**Test.** `RetriedRedriveTest`.
