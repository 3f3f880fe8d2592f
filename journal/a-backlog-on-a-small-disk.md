# A backlog that gathers on a small disk

**Decision.** Bodies in the log are copied at once when they take a quarter of the room that is left. A pin ends before it uses up the room for that. A short or full node copies whole rounds, and to cold files.

## The problem

27 machines with disks of 24 GB took the peak, and 100,000 unread messages of 4 KB a second beside it. The busiest wrote 110 MB/s. After 140 s they were full with 9 GB of live bytes, of which they had copied almost none. They stayed full for minutes, until the load stopped.

| Cause | Change |
|---|---|
| A segment that is half live waits 60 to 90 s for its bodies to die. That was up to 10 GB, and only what had waited counted toward urgency. | All bodies in the log count, and none waits once they take a quarter of the room. |
| Nothing was copied from the log that a peer had pinned, up to 32 GB. The pin ended only when the node was short of room. | It ends once its live bytes exceed the room that is left. A log of dead bodies is kept as before, since it can go at once. |
| A short node copied one segment's worth a round, and began a round a second at most. | It takes an eighth of its room, up to eight segments, as other rounds do. |
| A full node copied into the log. There the copies lay among new sends, and had to be copied again. | Copies go to cold files until half the reserve is spent. |

The causes were found by reading, and shown in simulation. The machines' logs do not say which weighed most.

## Results

One simulated node took a backlog, of which a third or a half died at once, until it had spent half its reserve. Disks were 4 and 6 MB, with everything else to scale. The copy's own speed is not modelled, only its cap.

| Eight cases each | Live bytes at the end, of the disk | Of those, copied |
|---|--:|--:|
| Before | 68 to 88% | 50 to 87% |
| Before, with the log pinned | 51 to 69% | 11 to 49% |
| Now | 88 to 94% | 94 to 97% |
| Now, with the log pinned | 86 to 93% | 81 to 96% |

A node that began full, under a load of half the copy's cap, was still full after 1.4 MB of traffic. Now it was not even short. At a load above the cap it stays full, as it must.

## What it costs

On a small disk, a lag of consumers now costs copies that a wait would have spared, and urgent copying takes turns with calls. On a disk of 2 TB neither happens until it is nearly full.

Not changed: once a round of large bodies has shown that copies are no smaller, a short node leaves segments of tiny bodies alone, though those would shrink.
