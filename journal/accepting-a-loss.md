# Going on after a majority has lost its data

**Decision.** After an accepted loss, a shard's live messages are copied to fresh subjects, and the catalog is restored from the newest copy on any node. So no number is given out twice.

For shards this was later replaced by [recovery in place](recovering-in-place.md).

## The problem

Raft can make one survivor the truth. But the survivor may lack the newest entries, and then it gives out the same numbers again. A new message
could get the sequence number of one that the state store has marked as finished, and vanish. A catalog revision used twice would put two queues on one subject.

## Shards

The first two options were only reasoned about.

- **Leap every subject's sequence number.** Cheap, but the stream and the engine both count on dense numbers, so the rarest event
  would add a case to the hottest code.
- **Keep the old subject for receives, and send to a new one.** Every call in the gateway would need to know of parts that take no sends, and FIFO order would span two subjects.
- **Copy the live messages to a fresh subject.** It uses only what exists: a listing, and the stream's `appendOnce`, which makes the copy safe to repeat.
  It costs time in proportion to the backlog, and message IDs change. We chose this.

The old subjects must be closed *before* the group reopens, or held sends would land on them. Subjects are catalog revisions, so one entry closes
them all: every subject below its own revision. The survivor has that entry on disk before it accepts the loss.

Reading the code again found two races, neither of which a test had hit. The salvager looked a queue up in one place and its fresh subject in another,
and between the two could take a queue that had just been switched for a deleted one. And a delete that lost a race with the switch saw other subjects, took
them for a new queue of the same name, and reported success.

Each store also records how far into the other's log it relies on. After a loss that point may no longer exist, so the number now has the count of losses in its high bits.

## The catalog

Going back to the survivor's state is dangerous. Nodes have acted on newer placements, and would drop replicas that are in use. But every node has a
copy, and one of them is probably newer than the survivor. So the catalog stays closed until it has been overwritten from the newest whole copy. Its revision then
leaps by 2^32. This also restores a catalog whose three replicas were all wiped.

One gap remains: a change that only unreachable nodes had seen is lost, and a queue deleted in it comes back as a name that answers 503 until it is deleted again.

## Evidence

`LossTest` cuts the leader's power three times during a salvage, and finds each message once and in order; 400 seeds passed. On five real processes
with two wiped, the catalog and five shards were reopened, and all 20,000 held messages came out once.

## A write that slipped in before the restoration

The catalog closed itself once it had *applied* an entry of the new era. The survivor leads one sync earlier, and took writes in between.
That had only been reasoned about. The first test of it passed, because two replicas were dead and the writer spent the window waiting on them.
With those two wiped and running, and 100 ms added to each of the survivor's disk operations, six seeds of six failed: held creates took lost revisions,
and so lost subjects. A write lands in the term of the replica that took it or not at all, so that replica now looks at its term, not at what it has applied.
