# A queue that was its own subscription's dead-letter queue stopped the cluster

**Fixed.** No release had it: it came with [detours](waiting-copies-dropped.md).

**Found by** an independent test of topics. It deleted such a queue while publishes flowed. Two of three nodes stopped on a broken invariant, and again after each restart.

**Cause.** A `Way` was a pair of queues, and a detour if they differed. So the refused copies were handed back to the lane that had just passed them.

The same test found three more faults of that design, in which a fallback was a queue for some purposes and a name for others:

| How it showed | Cause |
|---|---|
| Waiting copies went to the wrong dead-letter queue, or were lost. | Two fallbacks that were absent at their publishes shared one way, and the later name replaced the earlier. |
| Copies that waited for the dead-letter queue itself were dropped if it was created again. 0.3.0 has this one too. | They had no fallback, and only detours follow a name. |
| A FIFO dead-letter queue got a group out of order after the policy went from A to B and back. | A lane knew only its latest fallback. |

**Fix.** The fallback's name is part of the way, and having one makes it a detour. So a queue can be its own fallback, which is now how an addressed dead-letter queue follows its name. A lane remembers its last eight fallbacks; some bound is needed, since each is saved.

Copies are still dropped if the name is free when the detour asks, as the manual says. The test's own case is one: deleting the queue ends the quota's hold at once, before the next is created. That is the deletion of a queue with what was on its way there.

**What that missed.** A second test deleted and created the dead-letter queue twice amid a backlog, and got a group out of order. The copies from its two absences share a detour, with another's between them, and `LaneOrder` assumed that detours follow each other. Those of one queue now move in step. `aFallbackThatCameAndWentAmidABacklogGetsItInOrder` fails without that. Its first three drafts did not, since their detours kept pace with the lane that fed them.

**Rejected.** One detour for each name, which would need the catalog before its first copy. Refusing such a subscription: 0.3.0 has stored them.

**Cost.** 33 bytes for each publication's addressee that is a dead-letter queue.

**Tests,** which all failed before. In `TopicTest`: `aQueueThatIsItsOwnFallbackHandsWhatWaitsToTheNextOfItsName`, `twoFallbacksThatWereAbsentAtThePublishEachGetTheirOwn` and `aFallbackThatWasReplacedAndNamedAgainGetsItsCopiesInOrder`.
