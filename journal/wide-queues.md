# Widening a queue while it serves

**Decision.** The dedup key picks a wide queue's part, and for one dedup window after a widening a send first asks the parts that its key used to pick. Queues now also [widen unasked](widening-unasked.md). Since 0.4.1 [a filter](filter-of-former-keys.md) spares nearly all of those questions.

With Zipf traffic over 60,000 queues, the busiest carries 9% of all sends. One of 27 nodes should carry under 4%, so no placement can balance it.
Options that we did not build were only reasoned about.

## Dedup across the change

The dedup key picks the part, so a widening moves keys, and a retry would land beside its original.

- **Go on sending to the old parts for a window, and then switch.** The keys of the last minutes before the switch have the same problem.
- **Copy the dedup table to the new parts.** It holds 3 million keys at 10,000 sends a second, and sends would stop during the copy.
- **Ask the old part first, for one window.** We chose this. A route is given out only after every part has fenced off older ones, so the old part's answer is final.

The stream answers a known key before it looks at its fence. An append with version 0 is thus a look-up that is ordered with every other write, and the stream needed
no change. A barrier and a local read would save the log entry. A queue records all its widths of the last window, since it may be widened twice. The catalog's leader
clears them by its own monotonic clock: a wall-clock stamp in the entry could end the look-ups early after a clock jump.

The look-up and the append each have their own 10 s. A resend late in its five minutes, held up at the old part, could thus outlast its key at the new one.
That was reasoned, not seen. The new part is now asked along with the old.

## The purge that we nearly missed

A purge is marked under a key, so that a late copy takes nothing newer. After a widening, the new parts have never seen that key, and a late copy would empty them.
The key now includes the width. While there are former widths, a purge looks for its key at each, and keeps to the parts that there were then.

## Subjects

A subject is the revision of the catalog write that made it, which gave all parts of one write the same subject. One write for each part would have left a former width, and so
a look-up, for each. The part's index now goes in the bits above the revision.

## Receives

Parking a poll at every part would claim messages at several, and the extra claims would have to be undone. So a receive is at one part at a time: a round with no wait,
then a short wait at one. When workers outnumber messages, every receive would begin with an empty round, so a loop that has just seen one lets new polls wait first.
The price is a delay of up to 200 ms on a quiet queue, and a steady cost for idle polls. A notice from the parts that claims nothing would remove both, and later did.

### Watches

A watch is a receive of no messages, so the router's parking, cancelling and following of leaders needed no change. All polls of a loop share one watch
on each part. Three things were reasoned out before it was built:

- Telling every watch would send all 108 loops of 27 nodes after each message. The part tells one for each message, and the next after 5 ms, in case the first has no poll left.
- One poll a notice would drain a burst at one message for two round trips. A poll that finds messages wakes two more, until one finds none.
- On a busy queue a notice costs three calls where a parked receive costs one. So a poll first stays 5 ms at one part, and only then waits for notices.

On three real nodes at width 8, a poll was parked for 0.6 to 0.8 s before each of 40 sends. From the send's answer to the poll's took a median of 109 ms and at most 200 before,
and 3 ms and at most 11 after, with `curl` on shared cores. The load generator had shown no difference in the median, because its polls hardly wait. In a closed loop the new way carried 12,423
small messages a second there, with no empty receive. The old build crashed in that run, so there is no figure to compare it with.

## Move tasks

A task ran on the first part alone, where dead letters arrive. Messages sent straight to a wide queue stayed behind, and the task said that it was complete.
It now runs on every part under one ID. Dividing the rate evenly would have slowed the usual case, all in one part, by the width, and a rate of 1 cannot be divided
in whole numbers. Each part instead stores the total, and takes the share that its own messages have of it. A small part can then pause for minutes, so pauses are cut
into seconds, or a cancellation would wait as long.

## Finding the queues

A counter for each subject would put a cache miss on every send. Each shard instead holds a majority vote over 2 s, and counts the winner exactly in the next 2 s.
A queue that outweighs a node nearly always has most of its shard's sends.
A queue was at first named only if its part alone had 1.25 of a node's share. What cannot be balanced is the shard, which has other queues too, so the test is now on that.

## Evidence

Simulator seeds from 1,000,000 on widen a queue during the faults. Lower seeds are left alone, so that those which once failed keep their workload. With the look-up
taken out, 20 seeds of 20 fail. The first sweep's failures were the test's own: the new queue had the name of the one that checks retention.

Of the next 4,000 seeds one failed, 1001558: a healthy cluster refused one batch six times running. Its first part held 19 KB, which backed up the node's log, and its last part,
on the same node, was refused for that. Each retry sent both again. A part that is refused as overloaded now gets a second turn once the others have ended. On its own commit
the seed passes with that change. Later timing no longer meets the case, so a test in the gateway holds it.

On three real nodes, `status` named a lone queue at 3,000 sends a second, and two generators then shared it at width 6: 16,704 messages, none lost or duplicated.
The machine was overloaded by other work, so that run gives no timing. Neither the gain from widening nor the cost to narrow queues has been measured.
A narrow send still makes one call; it gains two tests of the route, and a clock read and a few additions on the shard's leader.

## One queue on 27 nodes

Unbatched and at width 54, it carried 68,887 a second at 521 µs a message, where 60,000 queues on the same nodes carried 93,785 at 401. A loaded cluster takes 50 to 100 ms over a send, so a poll that
leaves with it nearly always outstayed its 5 ms, and went the dear way, by a watch and a turn.

A long stay for all would bring back the delay on quiet queues. But while polls wait in the room, every part is watched, and a further poll can stay where it is at no cost to anyone. So the stay
grows by 20 ms for each of those. A lone worker stays 5 ms as before. That gave 78,523 a second at 453 µs, in one run on the same machines after a restart.

With `--receive-after-ack` the old build carried 71,095 and the new one 61,956. That was the new build's first run of a wide queue, with 10 s of warm-up, so we think that it was cold. It was not repeated.
