# An export took `-` and `~/x` for local files

**Fixed.**

**Found by** a review of transfers. `--to -` moved the messages to a file named `-`. `--to=~/x`, which a shell does not expand, named a folder `~` in the current one.

**Cause.** Whatever did not look like a queue was a path.

**Fix.** Both are refused before anything moves. `./-` still names such a file.

**Test.** `InterruptedTransferTest.aShellsShorthandIsNotTakenForAFile`.
