# The survivor of an earlier acceptance overwrote that of a later one

**Fixed.**

**Found by** an independent tester of the operator's tools. A survivor began its era, and died before it had noted it. The loss was accepted again, with that node named as gone, and 100 sends were acknowledged.
When the node started all the same, they were erased. If it had died a little earlier, the shard was left with no leader.

**Cause.** Each survivor took the number of its loss from its own term. Neither knew of the other, so both took the same, and the higher node ID won.

**Fix.** The command chooses the number, and records it before any survivor hears of it. For a shard it is in the write that closes the subjects.
[The era that nobody leads](gone-replicas-served.md) lies just below the new one, and so above any that an earlier survivor can have begun.

**The same in the catalog.** In simulation its first survivor overwrote the second, and the catalog then refused a new queue. It cannot be written while it is lost, so every running node keeps that number on its disk.
Every node that is not named as gone must answer the next command, which takes a higher one. That fails only if no node that kept the number is left.

**What that left.** The tester's script for the catalog still failed. The first survivor yielded, but its *copy* had the higher revision, so the other nodes borrowed it and then refused every call.
The second survivor had been wiped, and a leader with an empty log began no epoch. One that accepts a loss now always does, so its revisions follow the time of day as the first one's did.
That [was not enough](first-survivors-copy-looked-newer.md).

**What would not have done.** To skip a number after an era that nobody leads: there is none if the first command named no node.

**Tests.** `GoneNodesTest.survivorThatDiedBeforeItCouldTellAnyoneYieldsToTheNext` failed in all four cases before. The next one there, for the catalog, failed with only the shards' fix.

**Cost.** Table 43 of the catalog and one page on each node, in format 5, and a new order. `accept-loss catalog` waits up to a second more. A command that fails after its write uses up one of a shard's 32,767 numbers.
