# `metrics-token` waits in silence for hung nodes

**Open.**

**Found by** an independent test of the fix for [the earlier admin key](restore-skipped-the-earlier-key.md). After any rotation it took 37 to 43 s if the nodes were paused. Before that fix it took 1.6 s.

**Cause.** `Tideq.adminKey` asks which key the nodes know, with the default timeout.

**Tried and undone.** With a timeout of 5 s it took 7.6 s, but printed the wrong token for a real survivor that had missed a rotation. With 10 s it did not choose the earlier key either. Such a node seems to hold an unknown key's call for longer, so a short timeout cannot tell it from a hung one.

**Left to try.** First ask, briefly, whether any node answers at all.

**Test.** `AdminKeyChoiceTest.theMetricsTokenDoesNotWaitOutAHungNode`.
