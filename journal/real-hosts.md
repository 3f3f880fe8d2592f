# Hosts that differ from ours

**Decision.** The build unpacks the native libraries of both processors, and a node still works on the JDK's sockets. A node keeps to one of a name's addresses until it fails, calls back at all of them, and keeps an answer for a second.

Each fault came from running 0.2.0 on a host with one thing changed. `HostsTest`, `SeveralAddressesTest` and `ContainerTest` hold the right values.

## Native libraries

Without epoll, the first client killed the node. The fallback itself was sound: one constant in `ClientSocket` asked the library for a number, and the class was loaded only to learn that it was not in use. No test had run a process without the library.
Of the four libraries only epoll was missing for arm64.

A read-only or `noexec` temporary directory gave a stack trace from RocksDB. Netty and LZ4 fall back to slower code in that case, which is worse, since nobody notices.

| Option | Result |
|---|---|
| Print the remedy | Kept for other systems, such as musl. Alone it leaves every hardened host with a manual step. |
| Unpack into the node's directory | Not built: volumes are often `noexec` too. |
| **Unpack at build time, and set `java.library.path`** | All four look there first. It adds 42 MB on disk, and no start inflates RocksDB's 18 MB any more. |

No arm64 JDK was to be had, so the test only reads each file's ELF header.

## Names

The JVM keeps an answer for 30 s and a failure for 10 s. Three nodes on loopback, of which one is stopped and started at a new address, from its start until it is ready:

| Build | Three moves | Warnings of a copied cluster |
|---|--:|--:|
| 0.2.0 | 29.2, 29.7, 29.6 s | 173 |
| One second for both | 2.4, 2.4, 2.0 s | 0 |

The node sets the security properties itself. `-Dsun.net.inetaddr.negative.ttl` in the launcher would lose to the JDK's own `java.security`. The test tells the JVM to cache for ever, so it needs no stopwatch.

For several addresses, the first idea was to take them in turn at each dial. It was dropped on paper for two reasons. A refused dial is how a node learns that a peer has died, so each new link to a healthy peer could start an election.
And a link needs the dial and the [call back](../docs/operations/cluster.md#new-addresses) to both be right, so two nodes can keep missing in step.

So `AddressChoice` keeps the address that answered, and a refusal counts as a death only when no other address is left. A call back dials all addresses at once, and ends as soon as one is the caller. A dial counts as missed until the right node has said hello, since an old address may now be another node's.

A final dot stays in the name that is looked up, and is left out of the certificate, where RFC 5280, 4.2.1.6, asks for the preferred name syntax.

## Files

The lock file's time was set to learn whether the file system keeps birth times, and only an owner may choose a time. Any writer may truncate the file, which sets it to now, and that is as good a probe. A new file for the probe was rejected, since a node must start on a full disk.

ramfs reports a size of 0, from which every limit on the disk is derived, so the node never became ready. To treat 0 as unlimited would let it fill the machine's memory. It is refused with the reason.
