# The manual had a lone node wait for `can-stop` for ever

**Fixed,** in the manual.

**Found by** an independent test of the operator's tools.

**How it showed.** The steps for an upgrade and for a restart repeat `nodes can-stop` until it succeeds. On a cluster of one node it never does.

**Cause.** The command is right: no group keeps its majority without that node. The steps were written for three nodes or more.

**Fix.** Both pages say to leave the command out there. To let it succeed was turned down, since a script takes that to mean that the cluster goes on serving.

**Test.** None, since no code changed. On a real lone node the command exits with 1.
