# A leader whose stream lagged delivered an expired message

**Fixed.**

**Found by** an independent tester of the queue engine, as a lead from reading the code. It was shown in simulation only.

**Cause.** A call checked retention as it entered, and not after its barriers. If the shard's two leads were on different nodes, the barrier could bring a message that was already too old.

**Fix.** The check is made after the barriers too.

**Test.** `LaggingStreamTest.messageThatHasExpiredIsNotDelivered` failed before.

**Cost.** One comparison for each count, listing or empty receive.
