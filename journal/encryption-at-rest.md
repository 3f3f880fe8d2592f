# Encryption at rest

`grep` found message bodies in `data/`, and the usual Terraform module failed on `SqsManagedSseEnabled=true`. [The manual](../docs/operations/encryption.md) has the result.
The demands were no allocation on the data path, at most 3% on the main job, no repeated nonce after any restore, and no message made unreadable by a lost catalog.

## Where keys live

| Option | For | Against |
|---|---|---|
| Random tenants' keys in the catalog, wrapped by the master key | A rotation rewraps them, and the old master key can go at once. | A catalog's loss takes keys with it, and a restored copy is wrapped by a retired key. After a leak, rewrapping protects nothing. |
| A wrapped key in each payload | Needs no catalog. | 40 bytes more, an unwrapping or a cache, and the old master key must stay anyway. |
| **Tenants' keys derived from the master key** | Nothing is stored, cached or lost. A rotation really changes the keys. | An old master key must stay while its messages live, and one tenant's key cannot be destroyed alone. |

The first master key derives from the cluster's secret, so an upgraded cluster needs no step that could miss a node. The catalog holds only which key is in use.

## Nonces

Random nonces of 96 bits allow 2^32 messages a key, which a busy tenant passes in a day. A counter under a key for each run repeats when a machine is restored with its memory, and so does any generator in the process.
So each message has its own key, from a salt that is a keyed hash of the run, a counter, the payload's head and its CRC32C. The head has the body's MD5, which the send has worked out anyway.
Hashing the whole body again was not tried. A repeat for two texts takes a restored memory, the same count, millisecond and tenant, and a collision in both MD5 and CRC32C.

## The cipher

Microseconds to encrypt and decrypt one text: three rounds on a shared EPYC that other builds kept busy. 60,000 queues were drawn evenly, over 3,000 tenants.

| Library | 200 B | 1,500 B | 4,096 B | Bytes allocated |
|---|--:|--:|--:|--:|
| JDK, a cached cipher for each tenant | 2.1 to 2.3 | 2.9 to 3.4 | 3.1 to 3.2 | 1,856 to 1,984 |
| JDK, a new key for each text | 2.5 to 3.4 | 1.9 to 2.2 | 2.0 to 2.4 | 2,552 to 2,680 |
| Bouncy Castle, which is shipped | 7.6 to 7.7 | 64 to 65 | 109 to 127 | 2,896 |
| The machine's OpenSSL 3.0, a new key for each text | 1.2 | 3.2 to 3.3 | 4.2 to 5.6 | 0 |

The BoringSSL in Netty's library exports no cipher. The guess that key schedules need a cache was wrong: 3,000 cached ciphers were no faster than new keys.
The JDK is faster than OpenSSL 3.0 on large texts, but no use of its API avoids the garbage, which at 80,000 messages a second would be over 200 MB a second.
So OpenSSL is used where it exists, and the JDK elsewhere. A text is copied through a native buffer of 8 KB, since a segment over an array is an object.

The whole of `PayloadCipher`, with its five HMACs, in thread CPU time at a load average of over 100:

| | 200 B | 1,500 B | 4,096 B | Bytes allocated |
|---|--:|--:|--:|--:|
| OpenSSL | 2.6 to 3.3 | 3.3 to 3.9 | 5.1 to 6.1 | 0 |
| JDK | 3.6 to 4.2 | 4.3 to 4.4 | 4.0 to 4.4 | 2,688 to 2,928 |

The main job stores about 2,300 bytes, so it should pay about 4 µs a message. That is an estimate from these figures. [Timings of the main job](what-0.3.0-costs.md) are too noisy to confirm it.

## A receive that cannot decrypt

This is how it was until version 9, which [claims only what can be read](claiming-what-can-be-read.md).

The shard claims before the gateway decrypts. The gateway therefore hands the claim back, with one of two negative timeouts, and the shard lowers the count under a new claim.
One mechanism thus covers a missing key and a changed payload. A node that lacks the key in use refuses before it claims.

It left a race: with a visibility timeout of 0, other receives come before the claim is back. Three workers on a node without the key made dead letters of five messages in five.
A receive could carry its node's key IDs, but that changes every receive's frame, and has the shard read payloads. Waiting until a node has met an unreadable message misses the first ones.
So once any key has been chosen, a receive with a timeout of 0 claims for 5 s, and releases what it can read before it answers. Only those receives pay, with one more write and a second decryption.
Before that every node has the only key, and just a payload that was altered on disk still meets the race. The fix has a test at the gateway, and was not run on real processes.

## What the first version got wrong

A second tester found these on a real cluster.

| Guess | What happened | Now |
|---|---|---|
| An alias that the catalog does not name can stand for its oldest key in the node's file. | One node had a mistyped line, and acknowledged sends under a key that nobody else had. Copying the right file there lost 5 messages of 8. | Only the catalog names a key, and only once the nodes have it. |
| Whoever holds a receipt may undo its receive. | A replay on a node without the key undid the lease of a worker that had the message. | The shard ignores it once the claim has been written again. |
| Every change of the file can wait for a second look. | A node that was paused over a rotation refused 48 calls. | A text that only adds keys is taken at once. |

The simulator's workers now hand messages back too. As first written, that failed 35 seeds of 60. It reported failed receives in spells where every call must succeed,
and the checker knows a voided receipt by a gap in the receive counts, which an undone receive does not leave. So they do it only amid faults, and only for first deliveries.

## An independent check

Someone who had not written the code followed the manual on real processes, with a separate ledger of bodies, attributes and digests, and read the change for its cryptography.

| Tried | Result |
|---|---|
| Bodies of 1 byte to 1 MiB, random and compressible, in batches, FIFO, as dead letters, redriven to and from a plain queue, and under a grant | All read back. None of 1,509 patterns (bodies, attributes, digests, group and dedup IDs) was in a `data/` or a log. The same search found a plain queue's. |
| Four rotations under load, while nodes were killed, paused, wiped and joined, and all killed at once | In five runs 27,200 sends were acknowledged. None was lost or wrong, and FIFO order held. Over 40,000 patterns a run were on no disk. |
| A key that is missing, wrong by one character, or cut short | Clear errors. After the fixes below all was readable once it was back, with receive counts of 1 and in order. |
| 9,000 equal bodies through three nodes, across two restores of one cold copy | 9,000 different salts on disk. |
| A cold restore, the loss of the catalog and both shards, orphans, and a backup into the same and a new cluster | Every surviving message was readable. A forgotten rotation was reported. |
| An upgrade from 0.2.0 with messages waiting, a node going back, and a node down as it was finalized | All readable and in order, and nothing sent after finalizing was plain. |
| 15 combinations of the attributes at creation, and 7 changes | What a queue reports matched its disk, or the call was refused. |
| One node on the JDK's cipher, and the others on OpenSSL | Each read the other's messages. |
| Master keys, the cluster's secret and a tenant's secret, looked for in `data/` and the logs | Not found. |

It found three faults, each of which was mended and tried again:

1. **Acknowledged messages were lost.** Before its first `use`, an alias stood for each node's own oldest key. A node with one wrong character in its file encrypted under a key that nobody else had,
   and the manual's remedy, to copy the right file there, destroyed that key: 5 of 8 messages. Now only the catalog names a key.
2. **A lease was broken.** A node that lacked a key undid a claim which it had only replayed, so a second worker got the messages 6 s into a lease of 30 s.
   Now a replayed claim is not undone. With one attempt sent to two nodes at once, none of 524 leases broke.
3. A node that had been paused through a rotation refused 48 calls with `KmsNotFound`, though its file had the key, since it read a file twice before believing it. It now takes added keys at once, and later runs had no such error.

What remains:

- A worker that waited 1 s after each error did not reach 5 readable messages behind 200 unreadable ones in 30 s.
- In a new cluster that is restored from a backup without `master-keys`, a queue that names an alias refuses sends, and `tideq status` does not say so.
- A payload's key is bound to the account in its header, which is not compared with its queue's. So someone who can write to `data/` can move a message to another tenant.

By reading: each message has its own key, from a random number for each loop's start, a 64-bit counter, and the message's checksum, digest, time and attributes.
A machine that is restored with its memory would need two bodies that agree in both MD5 and CRC32C, at one count and one millisecond, to repeat a key. That restore was not run, and nor were an altered ciphertext or Kubernetes.
