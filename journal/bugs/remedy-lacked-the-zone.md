# The remedy for a lost host failed on a cluster with zones

**Fixed.**

**Found by** a tester (a model), on unchanged processes of 0.4.0.

**How it showed.** `tideq join --replaces`, as `status` gave it, exited with 1, and its error named an unrelated node.

**Cause.** Neither the remedy nor the error named `--zone`.

**Fix.** Both do. The new node does not inherit the zone, since its host may stand elsewhere.

**Test.** `DiagnosisTest.theRemedyForALostHostNamesTheZone`. The error has none.
