# `inspect` and a start disagreed on damage

**Fixed.**

**Found by** an independent review of the manual.

**Cause.** One word answered two questions. `inspect` says whether any file is harmed. A start says whether the node may have forgotten a promise, and a bad body below the checkpoint is no such case.

**Fix.** `inspect` gives both: its `condition` and exit status are as released, and `conditionAtStart` is the start's.

**Test.** `CommandLineTest.inspectRefusesARunningNodeAndFindsDamageInAStoppedOne`.

**Cost.** None.
