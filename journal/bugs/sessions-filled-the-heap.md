# Roles' sessions filled a small node's heap

**Fixed.**

**Found by** a tester (a model). An app assumed its role anew for each of 65,000 jobs. A node of 256 MB then had 77 MB live in a heap of 88, and exited when another tenant sent large messages. With the fix the same run left 33 MB live, and no node exited.

**Cause.** Each loop kept about 700 bytes for every key or session that it had met, up to 65,536. No share of `NodeMemory` paid for them, and any one tenant can mint sessions.

**Fix.** The share `CALLERS`, through one `CallerRoom` for all loops: 1,024 callers on the smallest node, and 43,690 on a default one. Once it is spent, a new caller is served without being kept, and every loop forgets its sessions. Keys go too only if sessions are under a quarter.

**Rejected, by argument.** An equal part for each loop: clients gather on a few loops, which would have too little for 3,000 tenants. Evicting the least recently used: that costs a write on every call.

**Cost.** A call whose caller is not kept opens its secret and derives its signing key again. A node with more keys in use than its room pays that on many calls, which was not measured. A call whose caller is kept runs the same code as before. A default node's 32 MB came from the stream's caches (160 to 144) and Raft's windows (96 to 80). The smallest node's 0.75 MB came from its slack, of which 12.25 are left.

**Test.** `SessionTest.sessionsStayWithinTheirRoomAndPushOutNoLastingKey`, which failed with the former bound.
