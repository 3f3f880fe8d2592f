# A node takes the date from most clocks

**Decision.** `Loop.wallMillis()` is the time of day that most of the heard clocks have. A node whose own clock is wrong serves on by that date, and `status` and an alert name it. Only `ClusterClock` and two readers of files' dates see the machine's own clock, which `ArchitectureTest` enforces.

## The problem

About ninety places read the machine's time of day, though its comment said "for display only". Testers (models) made one wrong clock [refuse a stored send for good](bugs/wrong-clock-refused-a-retry.md), bill hours that had not passed, keep a leaked key alive, and restore an earlier purge.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Mend each place | The next use would make the same mistake. |
| A node that is far from its peers gives 503, and leaves the balancer | It still leads shards, bills and dates purges. And of two nodes that disagree, neither knows which is wrong, so both would leave, and one wrong clock beside one dead node would stop the cluster. |
| Always use the middle clock | It is known only to within the shared count's tolerance of 100 ms, and moves as peers come and go. Several places wait for "the next second", and compare with clients' signatures. |
| **Its own clock, unless that is over 2 s from the middle** | With right clocks nothing changes at all. |

The date is worked out at each reading, with the machine's clock as one vote. A correction that was taken at each frame would be cheaper, but wrong between a jump and the next frame, and one round of billing in that gap is enough.

## With too few clocks

| A node hears | Its date |
|---|---|
| An odd number of clocks, its own included | The middle one |
| An even number | The former date, kept between the two middle clocks. So the clock that jumped loses, and if both move, the date follows. |
| Nobody | Its own, with the last correction, until its clock is set again |

A node that starts on a wrong clock beside a single peer has no former date, and takes its own. It knows that the two disagree, so it answers 503 where it would call a signature expired.

## What a tester found in it

A tester (a model) read the change, and found these on real processes. `DateTest` has the first two.

- **One clock voted twice.** Votes were kept by process, so a node that restarted within 3 s outvoted its only peer, which then kept the wrong date as "the former one". They are now kept by node.
- A node dated its own start before it had heard a peer. On a fast clock, unknown keys then got 503 until that time had come. The start is now a monotonic moment.
- [Billing by the earlier clock](bugs/wrong-clock-billed-the-future.md) was worse than before.
- **Open:** an ID that is stored beside one slow clock, while a node is away, gets 503 after a restart of all nodes. Its reading has only two clocks. Earlier readings of the same count could narrow it. Taking the date for the earlier clock would not do: it would hide a sleep of all machines.

## What a date still cannot give

It jumps when most clocks do, and two nodes' dates can differ by 4 s. So order comes from a log and durations from a monotonic clock, as before.

## Cost

A reading of the date takes two more volatile loads and two clamps. It was not timed by itself.
