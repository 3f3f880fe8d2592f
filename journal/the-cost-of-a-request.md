# What a request costs in the gateway

**Decision.** The gateway has its own HTTP parser and JSON escaper. The code measured here has since been replaced: see [slots](a-slot-for-each-call.md), [actions in place](actions-in-place.md) and [what is left](what-is-left-in-the-gateway.md).

## The problem
The main job makes three signed HTTP calls a message. In the first CPU profile of a node under that job,
the gateway's own code was 28% and the system calls that read and write its sockets another 17%. Of the 28,
the digests that the API demands were about 4.5. JSON escapes were 6.8, and Netty's decoder with the
look-ups and strings around its headers about 7.

Every figure here was taken on a machine that was busy with other work, and is rough.

## JSON strings
A body that is itself JSON has an escaped quote every few bytes, and each is a mispredicted branch.
Microseconds of thread CPU for one 4 KB body, best of 7 loops of 20,000:

| Reading a request | JSON body | No escapes |
|---|---|---|
| Jackson's tree, then the `String`'s bytes | 9.6 to 10.9 | 3.1 to 3.4 |
| Jackson passes over the string, then we unescape it in place | 12.8 | 2.3 |
| The same, eight bytes at a time between escapes | 10.8 | 3.7 |
| We unescape it aside and blank it, then Jackson passes over it | 7.3 to 7.8 | 2.7 to 3.2 |
| The same, with one scratch array a thread | 6.7 | 2.4 |

| Writing an answer | JSON body | No escapes |
|---|---|---|
| Jackson's `writeUTF8String` | 6.7 to 7.7 | 2.0 to 2.2 |
| Eight bytes at a time between escapes | 5.1 | 2.5 |
| A table look-up for every byte, with no branch, after the plain prefix | 2.6 | 1.2 |

The wrong guess was that avoiding a `String` must be faster: our first reader lost to the obvious code,
because it met every escape twice. The second was that eight bytes at a time must beat one. It does not
when each step waits for the last one's position.

Bit masks over 64-byte blocks, timed as bare loops, matched the table for writing (2.7 against 2.6) and
saved 1.1 in reading, which did not pay for their code. Storing bodies still escaped was only reasoned about:
it saves the writing, and adds a byte on disk and on the wire for every quote.

### Gathering bits (kept)
Those two were still 6.1% of a node under the main job: 2.7 to write, 2.2 to read, and 1.2 for Jackson to pass over the blanks.
What had made eight bytes at a time slow was that each step began where the last escape ended. With `Long.compress` the input moves
by a whole word at every step, whatever it holds, and only the output's position depends on the data.

- **Reading:** if a word's quotes are exactly those that follow a backslash, drop the backslashes. Anything else goes byte by byte.
- **Writing:** put a backslash before every byte, and drop those that are not wanted.
- **Jackson gets a skeleton,** the body with every string value emptied. Strings are now decoded where they lie, with no copy aside.

In the next profile the three were 2.4% together (one run each, at 55,000 and 45,000 messages a second). The price: on a processor
with no fast instruction for it, such as most Arm ones, `Long.compress` is a few dozen operations. That was not measured. The Vector
API would be faster still, but it is an incubator module that warns at every start.

## HTTP and the signature
The parser has stayed. Where heads and keys are kept today is in [A slot for each call](a-slot-for-each-call.md).

- **Our own parser for heads**, in place of Netty's decoder. A head is one array and its offsets, and
  the canonical request is copied from it with no strings between. We would rather not own a parser that
  faces the network, so it takes a strict subset of HTTP/1.1, and `FramingFuzzTest` demands that Netty's reads in the same
  way, or refuses, whatever ours accepts. A minute of that (3.7 million inputs) found no disagreement.
- **A signing key is one small array** in a direct-mapped table. It was a `Mac` for each tenant in an LRU map,
  and with 3,000 tenants the look-up alone was 0.6% of the node, presumably in cache misses.

## Result
Three alternating pairs of runs of `tideq bench --queues 6000 --tenants 3000 --rate 10000`, with 9 s of
one node profiled after 20 s. "Before" is the parent of the commit "Parse HTTP heads, sign and escape on
bytes", which already had the fourth reader above.

| Pair | Gateway's share of CPU, before | After | Whole cluster, µs a message, before | After |
|---|---|---|---|---|
| 1 | 18.8% | 14.5% | 516 | 553 |
| 2 | 18.7% | 17.6% | 507 | 442 |
| 3, with tenant quotas merged on both sides | 23.0% | 18.1% | 399 | 435 |

The share leaves out system calls and the JIT compiler, and fell in each pair. The totals show nothing
either way: the load average was 75 to 90 on 32 cores, and they vary by more than the expected gain of 3 to 5%.

## What is left
Writing the answers to their sockets was 12% of the first profile, more than anything that remains in this code.
A client has one call at a time on a connection, so only io_uring could batch those writes; it was not tried.

## The savings did not show in the total
The escapes, the scratch memory and the collector together should have saved about 7% of a node. Yet `d500c28` was no cheaper than `4a1dab4`, which
has none of them: 199 to 213 µs against 184 and 200, run alternately. The generator's own cost, which gauges the host, explains part of that gap.
With the JVM's own trap limits two runs took 205 µs, between one at 213 with ours, so those are about 3%. The rest was not found. Two-way links, the
leader's header, balancing and the new gate all came in between, and none was timed on its own: we went by shares of a profile on a busy machine, and
compared whole builds only at the end.
