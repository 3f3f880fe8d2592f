# A replaced witness made two sound nodes diverge when it woke

**Fixed,** unless the group has had no leader for 5 s as the witness wakes. Nothing was lost.

**Found by** an earlier test that kept no logs. A tester (a model) repeated it on four real nodes, at the first try.

**How it showed.** Node 2 went back to an old disk, and was vouched for, while node 1 was paused. Node 4 replaced node 1, which then woke. Nodes 2 and 3 diverged, node 1 did not, and the catalog had no leader.

**Cause.** The witness still led, in a term that the others had not reached. A replica follows any leader of a later term, member or not, since its own list of members may be old. So both followed it, and found that it lacked their entries.

**Fix.** A voter whose group has lately had a leader answers such a stranger with its own lineage. One with another past diverges at that, and falls silent. One that goes on talking for an election timeout is followed as before. That delays only a voter which has missed its new leader's joining, by 0.6 s.

**A wrong guess.** The first rule asked for a leader at that moment, and failed 8 stories of 10. The witness's greeting comes first, and makes the rolled-back node drop its leader.

A lagging witness must still heed a leader that it has never heard of, or the sound side would diverge. It has started, woken or been cut off, so it has had no leader lately.

**Test.** `DivergenceTest.witnessThatWakesAfterItsReplacementAloneDiverges`. All ten seeds failed without the fix.
