# A restart of a quiet shard added up to a minute to its leases

**Fixed.** A lease now gains at most 2 s, or a 32nd of its age.

**Found by** an independent tester: a lease of 100 s lasted 140, across an outage of 8.

**Cause.** An idle group saved its [log time](../time-in-the-log.md) once a minute. What was not saved was lost when all its replicas restarted.

| Option | Why not |
|---|---|
| Add the wall clock's advance at the start | It counts the outage too, and so ends leases whose workers could not extend them. |
| Save every second | An idle node would sync for ever. |
| Save every second while a lease runs | Only the engine knows, and only for queues that it has loaded since its start. A lease of 12 hours would cost 43,000 syncs. |
| **Save at a period that grows with the idle time** | Chosen. A lease began with an entry, so it is at least as old as the log is idle. |

The period doubles from 1.9 s to a minute, over 32 minutes and about 190 writes. All state stores of a node share them. Streams and the catalog run no leases, and save once a minute as before.
So a delay can still gain a minute.

**Test.** `LogTimeTest.fullRestartAddsLittleToALeaseOfAnyAge` failed on all ten seeds before. The next one there guards the idle node.
