# At the limit of connections, one that was leaving was cut in its call

**Fixed,** before any release had it.

**Found by** reading, and shown in the gateway's tests.

**Cause.** A connection that gives way is told to leave with its next answer. When too many were leaving, the first of them was closed, even if that next call had begun.
The call then took effect with no answer, and a client that sends no invocation ID would store its message twice. `641eee0c` cut a call only if it was long and no idle connection was found.

**Fix.** The first idle one is closed, or else the one that has just been picked, which `641eee0c` would have closed too.

**A first fix was too weak.** It still cut a call that had lasted a second, as sends do on a starved node.

**On real processes** the fault was not isolated. 900 clients with no invocation ID resent to a node with room for 645, on a machine with a load of over 200. Doubled messages in each run:

| `641eee0c` | Before the fix | The first fix | The fix |
|---|---|---|---|
| 0, 0, 0, 0, 0 | 0, 0, 0, 0 | 0, 18, 0, 29 | 0, 0, 0 |

The first fix cut no more calls than the code before it, so those two runs may have had another cause, such as a stall after which a node closes every connection. They were not traced.

**Test.** `ConnectionLimitTest.aConnectionThatIsLeavingIsNotCutInItsCallWhileOthersAreIdle`.
