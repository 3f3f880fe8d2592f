# The load generator

**Decision.** The generator has its own client, derives each message from the seed so that it keeps two bits for it, and sends a long poll as each send leaves.

## The problem
The target is 150,000 unbatched messages a second, which is 450,000 signed HTTP calls. The generator shares 32 cores with
three nodes, so it has about 10: some 65 µs a message. It must also check every message for ten minutes (90 million of them),
reach 60,000 queues with 20,000 file descriptors, and not hide a stall.

## Decisions
**Our own client, not an SDK.** Only reasoned about: an SDK retries out of sight, and cannot say that a request was never sent,
which the history checker needs. Ours is Netty's response decoder and a signer of two string concatenations. A test compares its
signatures with the AWS SDK's. Timeouts share one alarm a connection, so a call sets no timer.

**Nothing is stored per message but two bits.** The queue is a hash of the seed and the send's number. The body starts with its ID and
intended time, and the rest is cut from a pool at a place given by those. A receiver makes the body again and compares, which is cheaper
than the 5.9 µs of an MD5 and covers the same bytes. This also lets a drain check a fill that another process made, with no manifest.

**Polls follow sends.** The options, all only reasoned about:

| Option | Why not, or why |
|---|---|
| A standing poll on every queue | Needs 60,000 connections, and many more for the busy queues. |
| Standing polls on busy queues, and a round of short polls over the rest | The round's length becomes the p99 of send to receive, and nearly all receives are empty. |
| A receive once the send is acknowledged | Never waits in the server, so it leaves out parking and waking. Kept as `--receive-after-ack`. |
| A long poll as the send leaves | Chosen. A worker is waiting when the message commits, as in a healthy fleet. |

Polls are conserved: a queue is asked for exactly as many messages as were sent to it, so threads need not agree on who gets which.
A surplus copy at a queue's tail would never be polled for, which is why a run ends by counting every queue. The price is that idle
workers' polls are missing from the CPU figure, so they have a mode of their own.

**A duplicate is two successful deletes, or a receipt that goes stale early.** Counting second deliveries would blame the server for
a lawful redelivery after a long stall.

**Parts take whole tenants.** No clock has to be shared, and no ledgers merged. The cost is that one queue cannot be driven from
two machines, which a wide queue at full rate on slow links will need.

## Measurements
These are single runs of 5 s on a 32-core machine that had other work (load average 33 to 84), so they are rough. The server was
a throw-away in-memory mock. 60,000 queues, 4 KB JSON, 150,000 messages/s offered.

| Generator | Completed a second | Its CPU a message |
|---|---|---|
| 10 threads, parallel collector | 152,426, while working off a backlog | 65 µs (9.9 cores) |
| 10 threads, ZGC without huge pages | 75,468 | 128 µs |
| 12 threads, parallel collector, profiler on | 84,326 (it got 5.4 cores) | 64 µs |
| 10 threads, parallel collector, profiler on, at the worst load | 29,890 (it got 2.5 cores) | 84 µs |

In the profile, `send` took 39% of the time (on loopback it also runs the receiver's TCP code), `recv` 11%, `epoll_wait` 3% and SHA-256
9%. No method of ours passed 2%, so we stopped there. Ten threads were saturated at the target, so the default is 12 on such a machine.
ZGC was tried for its short pauses. The parallel collector pauses for 2 to 4 ms about every 0.4 s at full rate (12 to 18 ms on the
overloaded machine), and those pauses are in the latencies that we report.

## What went wrong
- Queues that were owed a poll first took turns. When polls had to wait, the busiest queue got one turn a round like any other: an
  overloaded run showed a p99 of 12.7 s from send to receive beside 5.6 s for the send. That would have inflated every stall. Polls now
  leave in the order of their sends.
- Sends and receives first had half of the connections each. A receive's connection also carries the delete, so under overload the
  generator itself built a backlog of 380,000 messages in the server. The split is now one to two.
- At a full rate from the first instant, cold JVMs fell seconds behind even at 5,000 messages/s, and the backlog outlasted a short warm-up.
  The rate now climbs through half of the warm-up.
- On two busy cores a test found a negative backlog growth. With no warm-up, the first reading could come before a thread had set its
  schedule, and then counted from time zero.
- The first runs on a real cluster had up to 170 calls time out, all on new connections, and the generator was the first suspect. It was
  the server, which could read from an accepted socket before its handlers were in place. The generator found it because it opens
  thousands of connections in a second and prints every failed attempt.
- In the peer harness, NATS now and then refused a compare-and-swap that came right after the same key's last one (error 10164; once in each
  of two short runs). The driver now repeats it.

## Delays in a closed loop

Delays seemed to cost 25% of the rate, but only 17% more CPU a message. A profile put the server's code for them at under 3%, nearly all of it
cache misses on a queue that had gone cold. The generator's log showed the rest: seconds of 600 and of 24,000 messages by turns. A delayed message left the
window, so sends ran at three times the rate until the first fell due, and then stopped until all were deleted. Now it stays in the window, and with a window too large to
matter the connections set a steady load. The server did not change, and the figure went from 75% to 88%.
