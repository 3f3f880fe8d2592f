# A queue's later change hid that a new subscription did not lead to it

**Fixed.**

**Found by** the simulator, when [another fix](witnesses-passed-an-old-disk.md) changed the timing of seed 7821213. Two publishes came 11 ms after an acknowledged subscription, and never reached its queue.

**Cause.** A topic's new version is mended before it serves, if one of its links missed a change of its queue. `hasMissedAChange` judged that by the queue's present version.
If the queue was changed again just after the topic, that version was later, and so the later change was to answer for the link. Until it had, publishes went to the link's old target.
The simulator subscribes with a link that leads nowhere. A real `Subscribe` has one only if the queue is deleted and created again between its look-up and its write.

**First fix.** A link has also missed a change if it does not lead to a queue that is older than the topic's version. A subject is a revision of the catalog, and so tells that age.

That left a case, which a review found and a test then showed. If the queue's delay or policy changed twice around one `Subscribe`, publishes went by the terms from before both, until the second change had reached the topic.

**Fix.** The catalog does not keep the terms between two changes, so no node can tell whether a link missed the first. A pending version with any outdated link is now mended, and both comparisons of versions are gone.

**Test.** `SubscribeRaceTest`, whose second case failed with only the first fix. Three earlier forms of it passed without the fix: the queue's change must be committed together with the topic's, which took stalled disks.

**Cost.** In that race, one more write of the topic before `Subscribe` is answered. If the catalog loses its majority while a topic's change is pending and a queue's has followed it, the topic waits for the catalog.
