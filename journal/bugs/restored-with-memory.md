# A machine that is restored with its memory can lose sends

**Fixed** while any peer that saw its later state is up, or any peer's clock shows a leap of over 10 s: the machine then [counts as rebooted](../proving-a-disk-current.md). What is left is **a limit**, and what it loses is [kept and reported](committed-entries-dropped-silently.md). The section on the roll call gives the earlier reasoning.

**Found by** reading, during the work on [the roll call](vote-before-the-witness.md). No real hypervisor was used, and no simulated process can go back in time: the tests suspend a node, and have a peer claim to have seen more.

## Three faults, and their fixes

A *break* is a leap of a second in the cluster clock, or a gap in it. A restored machine has one before it handles its first message.

| Fault | Fix | Test in `ReturningDiskTest` |
|---|---|---|
| A greeting shows a rollback by a synced address that the node has not reached. A restored machine wrote on past it, and stayed trusted. | At a break the node ends its run, and begins another. | `runThatWasRestoredWithItsMemoryIsSuspectThoughItHasWrittenSince` |
| It voted or committed with a lagging peer, while its witness was still connecting. | At a break each replica holds a roll call, as at a start. A leader ships nothing meanwhile. Lost links do not count in the first second, since a restored machine finds its old ones reset. | `restoredMachineElectsNobodyBeforeAFarWitnessIsHeard`, and the next |
| A restored leader wrote new entries under the indexes and term of forgotten ones. As a follower it then took them for its leader's, and applied them. | A replica that is found to have lost data holds no unconfirmed entry of the term that it led. | `restoredLeaderGivesUpWhatItWroteInPlaceOfForgottenEntries` |

Each test failed on all ten seeds without its fix.

## Why the roll call must end

The proposed fix was to count only once *both* peers have greeted. Take two histories, in which node 1 is silent from before node 2 stops until for ever.

1. Node 1 is dead. Node 2 is paused or suspended for a minute, and node 3 hears nobody meanwhile.
2. Node 1 comes back as node 2 runs on, but node 3 is cut off. The two commit sends. Node 1 dies, node 2 is put back by a minute, and the cut ends.

Nodes 2 and 3 have the same state and clocks in both, and get the same messages. So a rule that keeps them closed in the second keeps them closed in the first, where one node has failed and another has only paused.
They would stay closed for good, since replacing node 1 needs their majority. The contract says that they serve, so they serve in the second too, without those sends.
`sleeperAndALaggingPeerServeThoughTheirLeaderNeverReturns` holds them to that.

To wait for ever only after a leap, and not after a gap, would spare a stopped process. But one second's suspension for a backup or a migration would then close a machine's shards while any peer of theirs is down.
And the same operator who restored only the disk would lose the same sends.

## Wrong guesses

- **"A roll call would only narrow the race."** We had declined it for that. It removes every case in which a witness is up, and so leaves one limit in place of two.
- **A leader should step down at a break,** as a restart makes it. That failed the first write after a pause of the whole cluster (`LogTimeTest`). Holding its acknowledgements back is as safe.
- **The first test failed with its fix.** A suspended simulated node finds all the frames that were sent to it meanwhile, and catches up in steps of 100 ms. A restored machine's connections are dead, so the tests cut it off.

**Cost.** After a break a node syncs once more and opens its links again. Its replicas count after one round trip, after 1 s beside a dead peer, and after 5 s beside a silent one.
