# A queue's view in one object

**Decision.** The newest 64 messages of a queue take a bit each in three words of its view. Only what is still alive when it slides out of
that window goes to the general sets, which most queues never make. Followers keep views too.

## The problem

A claim or a delete touched the view, `Visible`, `InFlight`, three `SequenceSet`s, `Attempts`, `Chores`, `Order` and the memory charge, on each
replica, after two probes of maps. Among 60,000 queues each of those is a cache miss. A second message in flight made a heap and a hash table,
and an out-of-order delete made a tree and a bitmap. Every 512 bytes of charge boxed two numbers in a map that all loops share.

## Options

Only the last was built. The others were reasoned about.

| Option | For | Against |
|---|---|---|
| No views on followers, and a load at promotion | Followers pay nothing | A queue with a million leases takes many turns to load, far past the failover target. And a follower could no longer tell its leader that it is full, so a promotion could break the memory budget. |
| Views on followers for large queues only | The same, for small queues | A follower must look at a queue to know that it is small, which is the miss that was to be saved |
| A flat form and a general form, with conversions | Each is simple | Every rule is written twice, and a queue near the limit converts to and fro |
| A window that grows | Busy queues stay flat | A replay reads every record of the window, and after a failover every receive is a replay |
| **A fixed window, and an overflow behind it** | One set of rules, and no conversion back | A queue with more than 64 in flight pays for both |

## What went, for each message

- **Attempts.** A replay reads the window's records. Replays are rare, and claims are not.
- **Deadlines.** The window has one. When it comes, the records say whose time it is.
- **The second probe.** The state store hands the view back with each change of its space, without knowing what it is.
- **Reservations** are a fourth word. Those that do not fit, or come second for one message, go to the shard's table.
- **The profile.** The five fields that calls want are copied into the view, which saves two objects.
- **Sends on followers.** A send without a delay changes nothing in a view. A follower only checks that the view is loaded, since it would
  otherwise never expire that queue's messages after a promotion.
- **The charge.** It is two atomic additions, and none while it stays 0. The window is part of a queue's fixed cost. Claims under way are
  charged from the first one that may push a lease out of it.

The view is three classes in a line of inheritance. That is for the layout alone: Java has no other way to put three files' fields in one object.

## Cleanup

Every replica used to list each finished message until its body was released. But everything before the oldest live message is finished or
closed, so the leader releases that as one range, by the code that already did so for purges. Only a message that finishes behind a live one is
still listed. The price is that a view which wrongly lost a message would now release its body, where before it only hid it.

We thought of waiting 4 s instead of 1 s before a visit, which would make about half as many. We did not try it: bodies that are held over a
checkpoint have their index pages written, and that looked dearer than the visits.

## Numbers

Bytes allocated for a message over three nodes, from async-profiler's samples, which have a grain of 11 bytes at 6,000 a second. The queue package
includes the operations, which were rebuilt at the same time.

| Load | Before | After |
|---|--:|--:|
| 60,000 queues, 6,000 a second | 3,400 | 22 |
| One queue, batches of 10, more in flight than the window holds | not measured | 93, of which 80 are the attempts' table growing and shrinking |
| 6,000 FIFO queues of 16 groups, overloaded | not measured | 450, of which 320 are `GroupOrder`'s |

The machine was too busy for times. In the one queue's profile, attempts took a third of the package's samples: a batch's ten messages all
probed from slot 0. Each now starts at its own number. We did not profile that again.

A FIFO queue makes a group, a list and a tree node when a group gets its first live message, [unless it has only two](applying-in-runs.md#small-fifo-queues).

## Checks

`MessageWindowTest` compares the window with plain sets while it slides by less and by more than its width. `ViewTest`, `SweeperTest` and `QueueMemoryTest` kept their assertions.
