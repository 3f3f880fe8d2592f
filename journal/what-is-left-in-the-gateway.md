# What is left in the gateway

**Decision.** A request is parsed in one warm array, a JSON body is stored as its sender escaped it, and cold objects are fetched for a run of calls at once.
The launcher has the loops over a body compiled by themselves. LZ4 stays, at acceleration 3. [Actions](../docs/internals/gateway.md) and [HTTP](../docs/internals/gateway.md) describe the result.

The gateway's user time went from 62 µs a message to about 40 on a quiet host, and to 50 to 57 on a busy one. **About 21 µs are passes over bytes, and stay.**

## How it was measured

The hosts, with 8 cores each, drifted by half within minutes, so two runs in a row said nothing about 2 µs. Two things helped:

- **Builds ran as the three nodes of one cluster,** all profiled at once, under the main job in a closed loop. Three copies of one build then differed by 1 to 6 µs.
- **Times are scaled so that MD5 takes 6 µs,** as it does alone. It is bound by latency, so a busy host slows it less than other code. That is why the two hosts differ.

## Item by item

µs a message. "Before" is one run on each of two hosts. The others are means of three nodes, and of two.

| Item | Before | After, quiet | After, busy | Floor, and why |
|---|--:|--:|--:|---|
| MD5 | 6.0 | 6.0 | 6.0 | 6. SDKs check it. |
| SHA-256 | 5.8, 6.1 | 6.0 | 5.7 | The body is 3. The rest is 60 blocks: three signatures, two dedup keys and a receipt twice. |
| LZ4, both ways | 8.5, 9.3 | 7.0 | 7.6 | 6 in a bare loop |
| JSON escapes | 12.7, 6.3 | 2.5 | 2.4 | 1.7 in a bare loop. MD5 needs the decoded bytes. |
| Heads, slots and answers | 11.7, 13.8 | 5.7 | 9.6 | Parsing is about 1.3. The rest is slots and bodies that have left the cache. Batched sockets gave part of the gain. |
| Actions | 5.3, 6.2 | 3.6 | 6.1 | About half is such slots too. |
| Signatures, but for the hashing | 2.4, 2.5 | 2.6 | 3.2 | The JDK's wrappers are 1, for 21 hashes. |
| Keys, quotas and routes | 5.3, 6.3 | 1.9 | 2.7 | Much of this gain came with [credit](../docs/operations/monitoring.md#overload), which shortened the gate. |
| Parameters, IDs, frames and the rest | 4.5, 5.2 | 4.4 | 6.8 | No method is over 0.7. |

The skeleton's whole user time on such a host is 53. It has the first four rows too, but one row of numbers for a waiting call, where we have a dozen objects.

## What each change gained

| Change | Gain, µs | Measured by |
|---|---|---|
| Compile the loop that unescapes by itself | 5, on two starts in three | 2.3 to 2.8, against 6.6 to 8.6 |
| Store a JSON body with its escapes | 2.4, for 7% more stored bytes | The escaping that is gone, in a bare loop |
| LZ4 at acceleration 3 | 1.5 net | Bare loops: 6.4 for 2,210 bytes of a decoded body; 4.9 for 2,385 of an escaped one |
| Fetch slots, keys and routes for runs of calls | 0 to 4 | Three clusters with nodes of both kinds. At 8,000 a second, two more showed no loss. |
| Cheaper tests on words | 0.4 | A bare loop |
| Check UTF-8 in blocks | 2 for such a body | Bare loops: parsing took 4.8, then 2.6 |
| Decode forms in blocks | 5 for a form | Bare loops: 9.6, then 3.4 to 6.3 on a loaded machine |
| Skip plain text in blocks | 1.4 for a body with no escapes | Bare loops: 1.2 and 0.9, then 0.4 and 0.3 |
| Drafts in the workspace, headers by words, a ready leader header | Too small to tell apart | |

### The compiler's choice
On most starts the profile had `Words.markEqual` as a method of its own, called for every eight bytes. We took that for the cost of escapes.
Raising `MaxInlineLevel` cured it in two runs, and forcing the helpers inline left 3.6 to 4.2 µs. Keeping the loop out of its callers gave 2.3 to 2.8 on every start of the main job since.
The cause inside the compiler was not found. Java has no annotation for this, so the list is in `bin/tideq`, and `CompiledLoopsTest` keeps it true.

### Fetching ahead needs loops without surprises
The first version called the ordinary look-ups for a run of calls, and a route still cost 1.7 µs a message. We infer that the branch on a name's length waits for its miss,
and when it was guessed wrongly, discards the reads behind it. With one level of pointers in each loop and no such branch, routes took 0.5.

### Vectors without the Vector API
The compiler makes vector instructions of arithmetic on words, if a loop has no exit, has about 30 operations or fewer, and writes to no `byte[]`.
With AVX2 a form took 5.6 to 6.3 µs. With vectors turned off it took 13.5, and UTF-8 9.3, so **there they are slower than the old code,** by a half to a factor of two.
A node of 512 MB or less uses a compiler that makes none. Arm was not measured.

## Tried and dropped

| Idea | Result |
|---|---|
| No LZ4 | CPU over the generator's was 2.73, 2.71 and 2.67, against 2.43, 2.61 and 2.71. That saves no time, and stores 70% more. |
| LZ4 at acceleration 6 or 8 | 0.7 µs less, for 10 or 16% more bytes |
| An LZ4 of our own, with fewer branches | 8.8 to 15 µs against the library's 4.7 |
| MD5's rounds for two bodies interleaved, in Java | 12.3 µs against 11.9 for the JDK's, one after the other |
| JSON's quotes in vector blocks | 1.7 against 2.0 to 2.5 as a bare loop, and no gain inside the parser |
| Forcing `Encoder` and `Decoder` inline | Nothing |
| The parallel collector | 0 to 3 µs here, and 6 to 10% of a node's user time. G1 has a fence at each store of a reference. The [pauses](garbage-collector.md) decide. |

These were only reasoned about:

- **Cheaper MACs for receipts and receives** would save about 1 µs. The old ones must still be read, so there would be two of each.
- **Resuming HMAC from saved states** would save 14 blocks, about 0.7 µs, and needs the JDK's internals.
- **A template for each client's head** would save about 1 µs, and be a second parser that faces the network.
- **One row for a waiting call** might save 3 to 6 µs. Every rare path would have to rebuild the objects from it.

## Other work

One pair each, with the whole build of that hour. Each figure is the CPU a message of 0.1.0 over this build's. The second column divides each by the generator's first.

| Work | As measured | By the generator |
|---|--:|--:|
| The Query protocol | 1.52 | 1.52 |
| Standing polls on 6,000 queues | 1.53 | 1.29 |
| Five attributes | 1.46 | 1.40 |
| Text beyond ASCII | 1.36 | 1.29 |
| Mixed sizes | 1.42 | 1.21 |
| FIFO | 1.27 | 1.36 |
| Batches of 10, incompressible | 1.55 | 1.20 |

So most were still short of 1.5. Under standing polls the gateway took 42 of 108 µs of user time, and under batches 27 of 81.

## A fault on the way

A send is now read again for each route. If its route was not in the table, both readings came in one step, and the second added its attributes to the first's.
The stored body then began with them. It was found by reading the code: the tests' catalog always had a route, and the simulator enters below the gateway.
`StaleRouteTest` now has that case, and `draft-read-twice` plants it.

## Fuzzing

A minute each, with new seeds that reach the blocks, found nothing: 1.3 million JSON bodies, 109,000 forms, 2.8 million heads, 365,000 forged signatures and 970,000 whole requests.
