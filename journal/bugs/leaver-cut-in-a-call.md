# At the limit of connections, one that was leaving was cut in a short call

**Fixed,** before any release had it.

**Found by** reading, and shown in the gateway's tests.

**Cause.** A connection that gives way is told to leave with its next answer. When too many were leaving, the first of them was closed, even if that next call had just begun.
The call then took effect with no answer, and a client that sends no invocation ID would store its message twice. `641eee0c` closed only connections that were idle or in a long call.

**Fix.** The first that is idle or in a long call is closed. The one that has just been picked is always such a one.

**Test.** `ConnectionLimitTest.aConnectionThatIsLeavingIsNotCutInAShortCall`.
