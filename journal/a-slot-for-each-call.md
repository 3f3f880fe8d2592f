# A slot for each call

**Decision.** A call lives in a reused slot from its head to its answer. Its signature is checked on the head's own bytes, and its answer goes from the loop's
buffer straight to the socket. [HTTP and signatures](../docs/internals/gateway.md) describes the result.

## The problem
A message is three calls. For them the packages `http` and `auth` allocated 17,700 bytes at `ff4eea3`: a copy of each body and head, strings for the
Authorization header's parts, hex strings, and the answer's head as a string. Finding a tenant and its quotas went through about 15 objects, by a count in the code.

All runs had three nodes with one loop each, at 6,000 messages a second (4,000 with TLS), on a machine with a load average of about 40 on 32 cores.
Bytes are sampled, and good to some tens. **Times are from one run each, and show only what is large.**

| A message | `ff4eea3` | Slots made afresh for each call | Slots reused |
|---|--:|--:|--:|
| Bytes in `http` | 12,221 | 10,044 | 11, which is the sweep's list |
| Bytes in `auth` | 5,451 | 192, for the actions' hashes | 0 |
| µs in `auth`, with the actions' MD5 and HMAC | 25 | 18 | 19, of which hashing 18 |
| µs in `http`, outside the write | 18 | 24 | 24 |
| µs in the write, of which the kernel's | 89, 84 | 88, 86 | 80, 78 |

So the allocation is gone, but **these runs do not show that `http` takes less time.** Its 24 µs include 10 in `Words`, most of which the JSON code calls, and that
code changed in between. No other method has over 1.2 µs. What remains is the hashes that the API demands, and the kernel's three writes.

## Choices
- **The body is copied once, into a pooled array.** Parsing in the loop's own buffer would be warm, but a call that waits must then be copied anyway.
  The pool gives out the array that came back last, so an action that drops its body early gets the same warmth with no second case.
- **Bodies over 64 KB are not pooled.** The first version rounded all up to a power of two, and charged a call of 100 KB with 233 KB. Two tests of the budget failed.
  A pooled body is charged with its whole array, so a send of 4 KB counts as about 14 KB, and no longer as 10.
- **The slot owns its head's array,** up to 2 KB. A pooled one would be rounded up too, and parked long polls are mostly head.
- **Rare actions give up their slot.** Their futures can run after the answer. Checking a generation number at each use would have put a rule into every one of them.
- **A slot goes back only after the next pipelined request has been taken.** That request is served inside the answer's own stack frames.
- **A caller is the table's entry.** It holds its ID as three words, and copies of its quotas and standing. Rows in one `long[]` would still need an object for the
  tenant's line and meter, and so save no miss. That was reasoned, not measured.
- **HMAC takes six compressions, not four.** The JDK cannot resume a hash from a saved state without cloning it, which allocates, or opening its internals.
  Two blocks in about 30 for the average call did not seem worth either.
- **Budgets are taken in slices, quotas are not.** A tenant may be allowed one call or one connection, which cannot be sliced. Its three counters now share one object.

## A wrong guess: the second read
We expected two reads for many requests, since Netty sizes a read by the last ones and reads again when it has filled its buffer. `strace` on one node counted
5,189 reads for 5,175 writes before, and 5,223 for 5,217 after. Under the main job there was no second read to remove. Reads now have a fixed size all the same,
since it costs nothing once the buffer is the loop's.

## TLS
With TLS, Netty allocated about 1,800 bytes a message for reads of all sockets and writes to clients. Four fifths were `ByteBuffer` views, made anew for each use of a pooled buffer.
A client's channel now gets the loop's few buffers as its allocator, which keep their views. That left about 1,000: the engine's results, three promise objects
for each write, and views that are probably the peer links'. Removing the rest means driving the TLS engine ourselves. The change in time was lost in the noise.

## What it costs
A large answer is now written on the heap and then copied off it, one at a time on each loop. Before, it was written off the heap at once.
Dates are read more strictly: hour 24 and 30 February, which the JDK's formatter resolved to other dates, are refused.

## What the rebuild dropped
`ff4eea3` caught an `Error` at the start of a call and threw it again on the loop, which stops the node. The pooled actions caught only exceptions,
so a broken invariant there went to Netty, which logs it and goes on. No test had pinned that behaviour. `BrokenInvariantTest` now does.

## Fuzzing
A minute each found nothing: 2.3 million inputs for the head parser against Netty's, 300,000 for forged signatures, and 400,000 for whole connections.
