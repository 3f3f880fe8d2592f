# With slow disks, a purge got its 503 after 13 s

**Fixed.** 0.3.0 had it.

**Found by** an independent test of unexplained stalls, which slowed every disk of three nodes.

**How it showed.** A call waits 10 s for a majority. A wide purge got its 503 after up to 12.9 s, and a deletion after 11 s.

**Cause.** Each step had 10 s of its own, and only the call's life of 14 s bounded their sum. A purge counts for its audit line, for up to a second, and then calls its parts in turn. A change of the catalog first waits for its node's copy.

**Fix.** The steps of a purge, or of a tenant's change of a queue or topic, share `Exchange.patienceMillis`. `Guards.inTime` answers when that is spent, and no further shard is called. The change's stamp is due at the same moment, or its job would begin writes after the 503.

**Rejected.** Shortening the life of every call. It counts from the earliest that the call can have arrived, which is known only to within two seconds, so a send would ride out a shorter failover.
Also the same limit for an operator's calls: `UseMasterKey` first waits for silent nodes.

**Measured** with each direct write and sync delayed, one run each:

| Delay | Slowest purge before | After |
|---|---|---|
| 500 ms | 12.9 s | 10.0 s |
| 1,500 ms | 12.9 s | 10.0 s |

**Cost.** A purge or change whose steps take from 10 to 14 s in all now gets 503, where it could succeed. A wide purge is then cut off, and its retry finishes it.

**Not changed.** Other calls of several steps, such as a send that must first look its queue up, still have 10 s for each, within their life. In these runs no send took over 10.1 s.

**Tests.** Both of `PatienceTest` failed before.
