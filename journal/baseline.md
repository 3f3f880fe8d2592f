# The baseline

**Decision.** Later builds are timed against the first one that did the whole job, as well as against the last release.

The baseline is commit `a48d9a3ae1c1`: the first in which a stock SDK carries messages through a three-process cluster
that survives the loss of any node, the simulator passes 1,000 seeds, and the benchmark completes the main job with 60,000
queues of 3,000 tenants. Later versions are timed against it.

It is not a bare first draft. The modules were written side by side against fixed interfaces, so FIFO, dead letters, TLS and
the first version of fair sharing were already in it. It has none of the work on speed.

Its data directories are not a released format, and later builds do not open them.

## What the first real run showed
The first cluster started, and passed the benchmark's checks, at the first try. But 20 to 170 calls of each cold start got no
answer in 15 s. The first guess was the load generator, since no server socket had unread bytes. The cause was in the
transport: a new connection's handlers were installed by a listener that was added after the registration had been started on
another thread, so a request could be read, and dropped, before any handler was there. The simulator could not have found it,
as it replaces exactly that layer. The fault harness saw it too, in its first run.
