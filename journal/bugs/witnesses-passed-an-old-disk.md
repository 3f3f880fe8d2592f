# Witnesses passed an old disk whose last writes they had not heard of

**Fixed.** It lost acknowledged sends, and brought deleted jobs back.

**Found by** reading, when the rule was made, and kept as a limit. A tester (a model) then lost ten sends on five real nodes, 15 s into a cut.

**Cause.** A rebooted disk counted if most of its witnesses had run throughout and knew of no more than it held. They know nothing of the writes after a cut, or in a node's last second.

**Fix.** [Witnesses no longer pass a disk](../witnesses-only-refute.md). That entry also has two smaller fixes: a stop of over 5 minutes counts as a reboot, and a leader that may have been restored begins a new term.

On seven real nodes, 0.4.0 lost ten sends of ten when both holders died right after them. With the fix the shard waited, and then delivered all ten. Each was run once.

**Tests.** Each failed without its fix:

- `RebootTest.witnessesPassNoDiskFromTheLastWriteThatTheyHeardOf`
- `OldDiskTest.soDoesANodeThatWasStoppedLongEnoughToHaveRunElsewhere`
- `ReturningDiskTest.leaderThatMayHaveBeenRestoredBeginsANewTermUnlessEveryVoterAnswers`

Four tests of `RebootTest` demanded that nine or 15 nodes serve after a reboot beside a lost zone. One that demands the wait has replaced them. Three planted bugs went with the watches.

**Cost.** That reboot closes the node's shards until the zone is back, or an operator vouches.
