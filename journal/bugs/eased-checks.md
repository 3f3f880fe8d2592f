# Checks that were eased after failing

**Fixed.** Three are tightened or shown to fire, and the old seeds' causes all have guards. The last row is not a bug.

**Found by** the [reviews of changed tests](../tests-changed-after-failing.md), which left these standing.

| Check | Now |
|---|---|
| Back pressure on any node excused a refused send | Only that of a node with a replica of the queue's shards does. Seeds 1 to 5,000 pass. |
| A simulated node that found no room to start was only counted | It must start if a segment fits. Seeds 1 to 700 had no such start at all, so the rule has not been seen to fire. |
| A restore may undo an expiry, and nothing showed that the check still fires | `expiry-not-committed` fails it in 5 of 51 seeds. |
| `failed-seeds.txt` seemed to replay its stories | It says that it does not, and names a guard for each cause. Two had none: `old-room-report-believed` and `state-entry-outgrows-link` are new, and a new test catches each. The older guards were not run again. |
| `CellsTest` on 27 nodes, and no hoarder on nodes under 8 MB | Kept, for the reasons in the reviews. |
| The harness's rule against [empty receives](empty-while-a-message-waited.md) | [Put back](../tests-changed-after-failing.md#checks-made-strict-again), since a receive that does not know now gets 503. Below is why it had to wait for that. |

**The rule on empty receives asked for more than can be given.** While another call's claim of a message is in the log, a poll whose wait has ended can answer empty, answer with that message, or wait on.
If the claim commits, the second gives one job to two workers. The third has no bound. If the claim fails, the first breaks the rule, and the node cannot know which will happen.
Only an error would satisfy both, at the price of failing polls that SQS answers as empty. No promise forbids the empty answer.

What the rule could rightly catch has tests of its own: `ViewTest.receiveIsNotEmptyForASendThatItsStreamHasYetToHearOf` for a replica that is behind, and
`ColdReadRacesTest.receiveIsNotEmptyBecauseAnAbandonedOneHadPickedTheMessage` for a reservation that ends within a second.
