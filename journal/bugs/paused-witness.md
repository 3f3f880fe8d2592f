# A paused witness dropped the last copy, or stopped nodes, when it woke

**Fixed.** What was left below needed a cluster on version 7, and [only formats 8 and 9 are written](../migrating-old-data.md) now. Its test went with it.

**Found by** an independent test of [the fix](committed-entries-dropped-silently.md). Node 2 went back to an old disk while its witness, node 1, was paused.

## It dropped what only it held

**How it showed.** All three hosts were replaced, and the witness woke. In three runs of three it dropped shards with acknowledged sends, and once `status` said that all was well.

**Cause.** A replica counted as spare if it led, or had heard a lineage in its own term. Its former peers had dropped the group, so nothing raised its stale term.

**Fix.** It needs a lineage from one of the present hosts, heard after the drop was asked for, whose leader has applied an entry of its own. That lapses if the shard moves back. Each ordinary drop now takes a tick longer, and waits while its shard has no leader.

**Test.** `DivergenceTest.replicaIsSpareOnlyOnceALeaderAmongTheHostsHasAnsweredIt`.

## It stopped one or two nodes of three

**Cause.** The rolled-back voter elected another node in the term that the witness led. Whoever heard both broke the invariant "both lead one term", as in 0.3.0.

**Fix.** Such a replica begins a new term, and the next leader's lineage makes one side diverge. It remembers its term's leader even after that has fallen silent, or it would acknowledge to the second what it had agreed with the first.
To diverge at once was turned down: a follower cannot tell which side it should leave, and all three might.

**What is left.** Until an upgrade from 0.3.0 is finalized the node still stops, on purpose. No lineage is sent then, so the two logs could mix unseen.

**Test.** `DivergenceTest.witnessThatWakesAsSecondLeaderOfATermStopsNoNode`. The same story on version 7, `norDoesItBeforeVersionEight`, is expected to fail: it breaks that invariant.
