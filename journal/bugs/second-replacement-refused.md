# The second `join --replaces` after a loss got 503

**Fixed.**

**Found by** a check on real processes that replaced two lost nodes one after the other.

**Cause.** The survivor had been alone. When the first replacement started, it could not tell the age of its calls for 2 s, and refused them. An SDK retries that, and the command did not.

**Fix.** The command line repeats such a call for 4 s, as a further attempt under the same invocation ID. It repeats no other 503, since those have been held for 10 s already.

**Test.** `GrownClusterTest.commandsOutlastTheMomentInWhichALoneNodeHearsAPeerAgain`.
