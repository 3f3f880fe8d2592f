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

The first fix cut no more calls than the code before it, so those two runs had another cause. One was found later, though not shown to be theirs.

**A slow send is still cut.** A call that has lasted a second counts as long, whatever it is, and gives way if no idle connection is found. The same clients, with every sync slowed to 1.2 s for 4 s, one run each:

| | Doubled, of clients with no ID | JavaScript calls that failed three times: HTTP/1.1 | HTTP/2 |
|---|---|---|---|
| `6efabdde`, no slow disk | 0 | 4 of 2,488 | 0 of 1,291 |
| `6efabdde` | 791 | 114 of 2,251 | 45 of 1,160 |
| `641eee0c` | 711 | 100 of 2,735 | |

No message was lost, and none of the SDK's was doubled. A starved node makes sends as slow, so this would explain the 18 and the 29, and the 8 of 1,078 calls over HTTP/2 that failed in another such run.

It stays so. The client sees a broken connection, whose outcome the guarantees call unknown. To spare every send would let those that wait 10 s for a dead shard hold all connections, and keep out the clients of sound shards.

**Test.** `ConnectionLimitTest.aConnectionThatIsLeavingIsNotCutInItsCallWhileOthersAreIdle`.
