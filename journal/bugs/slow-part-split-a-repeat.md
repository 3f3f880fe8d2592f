# Beside a slow link, a repeated receive claimed a second job for nobody

**Fixed,** by undoing the change that caused it. No release had it.

**Found by** a tester (a model), within half an hour of that change. A wide queue had one part behind a link of 100 ms each way. A client that does not number its attempts, as .NET's, repeated a receive through another node while the first was still under way. In 7 of 60 trials the two claimed different jobs, and in none of 60 on 0.4.0. The extra job stayed hidden for its timeout, and spent a delivery.

**Cause.** Such a repeat leaves no note. Its guard is that all attempts begin at the part which their ID picks, where the later one replays the earlier. [The change](../slow-part-last.patch) let each node put a part last that was slow *for it*, so two nodes began at different parts.

**Fix.** The change is gone. Heeding no slowness for such clients' first choice would have kept it for the others, but it had no measured gain.

**Test.** None is left to write, since no code reads a part's speed. Whoever brings that back must keep the first part a function of the ID.
