# A stalled log reader

**Decision.** One thread writes a node's log, through a buffer that is bounded in bytes. Past 1 MB ordinary lines are dropped and counted.
An audited call begins only once its first line has been written, and gets 503 if that fails or takes 2 s.

## The problem

Loops wrote their own lines to standard output. Docker's remote log drivers block by default, so one collector's outage reaches every node.
With the pipes of three nodes unread, each froze after about 112 purges, and 0 of another tenant's 12 sends succeeded. Now all 12 do, and each node refuses purges from about the 113th.

## Options

None but the last was built.

| Option | Verdict |
|---|---|
| Logback's `AsyncAppender` with `neverBlock` | It bounds lines, and an audit line with a policy has tens of KB. It drops silently, so there is nothing to count, and an audited call would go on with no line. |
| The same, with audited calls refused while its queue is half full | A node that is killed in the stall has done up to half a queue of purges that no log shows. The first line exists for just that case. |
| Write audit lines from the loop, and the rest from a thread | Audit lines are what filled the pipe. |
| **A single-threaded executor, a count of bytes, and a future for each line** | Chosen. Logback still filters and lays out, on the caller's thread, so a line's size is known before it waits. |

The line of an outcome is never dropped for lack of room. Those are bounded by the calls under way, since no new one begins.

## Costs

- An audited call takes two more hops between threads. Sends, receives and deletes log nothing.
- A write that fails counts as a stall does: with a reader that has exited, or a log file on a full disk, audited calls are refused. `System.out` hides such errors, so a node writes to the descriptor.
- A stop waits up to 1 s for its last lines, and so does a node that has failed. A kill loses the lines that wait, outcomes included.
- The JVM's own last words, as when it is out of memory, still go straight to the pipe. That node then ends only when the pipe is read or it is killed.

## Warnings for reset connections

Killing a busy HAProxy gave each node up to 1,000 warnings of "An exceptionCaught() event was fired". A connection that waited for its TLS handshake had no handler yet, and Netty reads one that was reset even while reading is off.
`Arrival` is now its handler meanwhile.

## Tests

`StalledOutputTest` on a real process, `LogOutputTest`, and `NewcomersTest.aResetInTheLineEndsItsConnectionWithoutAWord`. The simulator has no gateway and no standard output.
