# The edge, by stage

**Decision.** Nothing on the main job's path through the gateway changed: no step that we could find saves more than 2%. HAProxy's file stays too. Publishes lost two needless costs.
**The targets for HTTP/2 (110 µs), batches (50) and HAProxy (150) are missed,** and this says what stands in the way.

## The nodes

µs a message over three nodes, saturated, with TLS and 3,000 queues, by one profile of 8 s each on `b7552e65`. The nodes shared two cores of a busy machine, so the totals are a quarter to a half above a quiet one's.

| Stage | HTTP/1.1 | HTTP/2 | Batches of 10 | What holds it there |
|---|--:|--:|--:|---|
| Kernel: clients' reads and writes | 49.5 | 9.7 | 8.3 | One of each for a call. Half of a write is the client's own TCP, on loopback. |
| Clients' TLS | 20.8 | 5.2 | 4.5 | The cipher is 3. Over HTTP/1.1 the rest is chains of cache misses inside the library. |
| Heads, HPACK, streams and slots | 10.4 | 15.4 | 2.4 | Netty's decoder is 4.7, and no method of ours over 1.5. |
| SigV4 | 9.3 | 9.9 | 4.5 | SHA-256 over the body and three canonical requests. The key is kept. |
| MD5 | 7.5 | 6.6 | 6.6 | SDKs check it. |
| LZ4 | 8.5 | 7.7 | 6.9 | [Leaving it out costs more.](what-is-left-in-the-gateway.md#tried-and-dropped) |
| Encryption at rest | 9.0 | 8.0 | 7.0 | OpenSSL 3.0 has no wide AES, and takes five calls a text. |
| JSON in, and answers out | 6.8 | 7.9 | 6.0 | |
| Actions, quotas, receipts and dedup keys | 14.8 | 12.5 | 6.9 | |
| **The edge** | **137** | **83** | **53** | |
| Links, with their TLS and system calls | 24.2 | 19.8 | 18.5 | |
| Routing and below, and the log's writer | 79.9 | 68.2 | 42.1 | |
| Loops, compiler and the rest | 21.0 | 14.8 | 9.0 | |
| **All** | **262** | **186** | **123** | |

In batches, the five passes over a body (two ciphers, two hashes and LZ4) and its JSON are 35 µs here, and [over 21 at the least](what-is-left-in-the-gateway.md). That leaves under 29 of the target for three replicas and their links, which take 60.

| Idea | Result |
|---|---|
| MD5 for two or three bodies of a batch, interleaved in Java | 6.3 and 5.7 µs a body, against the JDK's 5.4. [An earlier try](what-is-left-in-the-gateway.md#tried-and-dropped) had the same result. |
| [Our own record layer](own-tls-records.md) | Still the largest step, at 7 µs. But Netty has no public way to the keys, so it was not tried again. |
| An HPACK decoder of our own | 4 µs at most, by the profile. Not built. |
| Sizing a connection's array of answers ahead | 0.8 µs at most. Not built. |

## HAProxy

HAProxy 2.6 with the shipped file, and TLS on both sides. The variants ran side by side on the same cores, before one node and one generator, so all met the same noise. µs a message, in periods of 4 s.

| One server, one thread | | | |
|---|--:|--:|--:|
| The shipped file, twice | 253, 252 | 224, 217 | 215, 209 |
| AES-128 first | 253 | 220 | 211 |
| `tune.fd.edge-triggered` | 254 | 218 | 211 |
| No `abortonclose` | 256 | 219 | 212 |

| About 800 messages a second each | | | | |
|---|--:|--:|--:|--:|
| One server, one thread | 266 | 246 | 226 | 243 |
| 27 servers | 339 | 310 | 295 | 304 |
| 27 servers, all HTTP/1.1 | 317 | 301 | 284 | 296 |
| **27 servers, two threads** | 393 | 355 | 328 | 340 |
| And all HTTP/1.1 | 398 | 374 | 327 | 333 |
| And no pool shared between threads | 427 | 387 | 354 | 358 |
| And no routing rules | 352 | 326 | 301 | 315 |

The kernel has 39% of it, HAProxy 31%, OpenSSL 17% and libc 13%. It makes three reads for a record (five bytes, the rest, and one that finds nothing), and writes most streams apart, so HTTP/2 to the nodes saves it no CPU. We found no setting for either.
**A proxy that ends TLS and parses HTTP costs more than the nodes do, whatever its file says.** A second thread costs a tenth, and the routing rules 8%.

## Other work beside the main job

Four clusters side by side on a quiet machine, each with three nodes on three cores, TLS and 3,000 queues, on `fb0ca812`. Each took its work and the main job in turn, saturated, for 6 s after a warm-up. Every message was checked.

| µs a message | The work | The main job | Messages a core |
|---|---|---|--:|
| FIFO, 1,000 groups a queue | 287, 296, 278 | 312, 269, 310 | 103% |
| The Query protocol | 310, 265, 307 | 301, 264, 268 | 94% |
| Five attributes | 312, 294, 294 | 286, 259, 263 | 90% |
| A topic's copies, at 7,500 a second on 300 queues | 382, 369 | 301 at that rate | **80%** |
| The same copies sent directly, to standing polls | 314, 325 | | 94% |

Topics were the worst, so they were profiled, at 4,500 copies a second:

| µs a copy | Before | After |
|---|--:|--:|
| Reading the thread's CPU time, twice a publish. It looked the bean up each time. | 11.0 | 2.7 |
| Deriving signing keys. A key kept one, so calls of SNS and SQS pushed each other's out. | 5.1 | 0 |
| Checking the topic's name with a pattern | 3.4 | 2.4 |

That is 14 µs of 560 in those profiles, which their totals cannot show (559 and 574). The rest of the gap is the fourth append and the calls between shards, [as before](topic-costs.md).
