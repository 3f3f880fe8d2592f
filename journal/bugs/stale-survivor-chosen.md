# `accept-loss` overwrote a complete replica with a stale one

**Fixed.**

**Found by** an independent tester of the operator's tools. One replica had been down, one was lost, and the third was whole but had been moved with `cp`. All 500 acknowledged messages were lost, and 100 deleted ones came back.

**Cause.** Replicas were ranked by trust first, and then by what they knew to be committed, which after a start can be far behind their logs.
A suspect replica may have forgotten entries, but those that it has are as good as any other's.

**Fix.** `UnsafeRecovery` ranks by the term and index at which each log ends, as an election does. Missing bodies and trust only break ties.
The command lists the replicas and its choice before it asks for confirmation. We added no `--keep`: a log that is less recent holds no committed entry that the kept one lacks.

**Test.** `LossTest.completeReplicaThatIsSuspectIsKeptBeforeATrustedOneThatIsBehind`. Its first version expected the same survivor for both stores, though it wrote nothing to the state store, where the replicas rightly tied. It now deletes messages too.

**Cost.** None. Reports between nodes have two more numbers for each replica.
