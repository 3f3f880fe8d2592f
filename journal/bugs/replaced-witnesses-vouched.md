# Witnesses that joins had replaced still vouched for an old disk

**Fixed** before any release had it.

**Found by** a tester (a model), by reading. Beyond nine nodes, joins change a node's witnesses. The former ones were called no more, so they heard of no later write, and kept the watch that an earlier snapshot names. It takes several joins within about two calls, since a witness that is called under two further watches forgets the first.

In the simulator such a snapshot then elected a lagging replica. Any peer that has heard of a later write still objects, and the catalog's voters often have. So our first attempts lost nothing, though on real nodes the five former witnesses did vouch. The test cuts the node off from those voters.

**Fix.** The witnesses of the watch on the disk are called for as long as it is there. For a minute after that they are sent a watch that no disk holds, which ends all their others. That needs no new frame.

**Left.** A former witness that is cut off for that minute, or whose node dies in it, may keep the watch.

**Test.** `RebootTest.norForWhatWasWrittenAfterJoinsHadReplacedThem`. The case whose new nodes never run failed before the fix. The other fails without the dismissal.
