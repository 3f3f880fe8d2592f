# A revocation could not be confirmed, or seemed confirmed

**Fixed.**

**Found by** an independent test of [the wait for every node](done-while-a-node-used-the-old-key.md), on real processes.

**How it showed.** After `key revoke` had named a silent node, a rerun said "There is no key". Through a node of 0.3.0 it exited with 0 while another node was paused.

**Cause.** Only a retry under the same invocation ID was recognised. And the command took a missing list of silent nodes for an empty one.

**Fix.** The command now succeeds for a key that the node remembers as revoked, and waits for every node again. Our first attempt did so for every `RevokeKey`, and broke the tests of its answer to other callers. An unknown key still fails, or a typing error would pass. An answer with no list fails the command, which says that the change is made.

**Test.** `ShutOutTest.aCommandThatEndsAKeyFailsAndNamesTheNodesThatHaveNotConfirmedIt` and `AdminKeyChoiceTest.aRevocationThroughAnEarlierReleaseIsNotCalledConfirmed`.

**Cost.** These commands exit with 1 through a node of 0.3.0. A node forgets revoked keys when it restarts, and then says "There is no key" again.
