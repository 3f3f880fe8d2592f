# A command said "done" while a node used the old key

**Fixed.**

**Found by** independent checks: [five sends](../the-last-independent-check.md) were encrypted under the old key after `encryption use` had returned, and a node that was cut off accepted a revoked key.

**How it showed.** Both commands exited with 0, and named no node.

**Cause.** They answered at the catalog's commit, while each node acts on its own copy.

**Fix.** Every action that ends a key's use then asks each node for its copy's revision, for up to three seconds. The command fails, and names those that have not confirmed. The question is the gossip that 0.3.0 already answers, so it needs no new form, and it also makes a node that lags catch up. Master keys now spread by gossip too.

**Test.** In both classes named `ShutOutTest`: `aCommandThatEndsAKeyFailsAndNamesTheNodesThatHaveNotConfirmedIt`, `nodeThatIsCutOffIsNamedUnlessItIsSaidToBeGone` and `nodeThatLagsIsWaitedForUntilItUsesTheNewMasterKey`.

**Cost.** With a node down these commands take three seconds and exit with 1, unless given `--gone`. A node that is cut off still accepts the key until it is stopped. A lease on keys would bound that, but would stop sound shards on the small side of a cut, and [was not built](cut-off-nodes-accept-a-revoked-key.md). `nodesThatAreCutOffTogetherRefuseARevokedKey` shows it, as a known bug.
