# Move tasks ran nodes out of heap

**Fixed.**

**Found by** an independent tester of tenants' limits. Tasks are stored, so the nodes died again at each restart.

**Cause.** Each task read up to 4 MB of bodies, from no budget.

**Fix.** Tasks take turns with moves at one budget for the node, `MoveMemory`. A batch is a quarter of it at most, plus one message.

**Test.** `ColdReadRacesTest.redrivesThatBeginTogetherReadNoMoreThanTheirBudget` fails on the code before. The tester's script and its control pass.

**Cost.** Many tasks at once are slower, above all on small nodes.
