# Questions to a dead node waited for the next dial

**Fixed** before any release had it.

**Found by** a tester (a model), from reading, and shown on six real nodes of a busy machine. With one node dead, five of eight `Status` calls took 0.55 to 0.97 s. Those of the last release took 0.03 to 0.18 s.

**Cause.** [A peer that refuses is dialled ever more rarely](../what-a-survivor-spends.md), and messages are dropped between dials. Only a refused dial ends a question early.
So one waited for another sender's dial, or else for its whole 1.5 s. A node that tries a dead replica of the catalog asks in the same way.

**Fix.** Questions on the ports for the catalog and for control dial after 50 ms, as before. They are rare, unlike heartbeats and probes.

**Test.** `MeshTest.aQuestionToAPeerThatHasLongBeenDeadStillFailsAtOnce`, which failed without the fix.
