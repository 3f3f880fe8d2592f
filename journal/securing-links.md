# Securing the two ports

**Decision.** A node uses TLS whenever it listens beyond loopback, unless a proxy ends it for clients. Every peer link also proves the cluster's secret by a challenge, and a certificate names its node's ID.

## The problem

At first a peer was let in if its hello held a hash of the cluster's secret. That hash went over the wire as it was, so
anyone who had seen one hello could vote in Raft. The client port was plain HTTP on every interface.

## Choices

**Two settings, neither of which is "TLS off".** A node works out from its addresses whether it needs TLS.
`tlsOnLoopback` adds it, and `behindTlsProxy` takes it from the client port alone. A mode for each port was the first
sketch (reasoned about only); most of its combinations would have had to be refused.

**The challenge runs on every link.** Loopback links skip encryption, so they need a proof of their own. Running it under
TLS too costs one HMAC, and leaves one handshake to test instead of two. The proof covers the hello and says which end
made it, so it cannot be replayed or reflected. It does not stop a local process that sits between two nodes and relays;
the fault harness's proxies are just that, and `tlsOnLoopback` is the answer where it matters.

**The certificate names the ID, and the address is not checked.** Raft counts votes by ID, while addresses differ with
proxies and NAT. The authority's key stays with the operator: a node that could issue certificates could be any node.
The price is that `join` needs `founding.yaml`.

**Twenty years.** All of a cluster's certificates are made on one day, so they would lapse on one day. Nothing renews them
unaided, so a short life would only schedule an outage.

**Polling for renewals.** Two small files every 2 s. A directory watch misses a link that is swapped elsewhere. A renewal
is two writes, so each new pair is checked by signing with the key and verifying with the certificate before it is used.

**BoringSSL through Netty**, with Bouncy Castle to make certificates. The JDK's engine was not measured against it.

## Cost

Two three-node clusters side by side at 3,000 messages a second (`bench --queues 1000 --warmup 30s --duration 15s`), on a
machine with a load average over 60: 1,072 µs of server CPU a message without TLS, and 1,237 µs with it on both ports.
That is one rough run, at a rate too low for batching to help.

## Idle links

Any node may forward to any other, so under load links tend to the square of the cluster, and they never closed. Closing
them plainly would have been wrong: a closed link tells a follower that its leader was killed. So the dialler sends an
empty frame first, and neither end reports a loss. With twelve nodes in three zones there were 264 links after a short
load, and 62 after 85 idle seconds. No group's term changed, and the next load had no failed attempt.

## What the tests found

- A file with the key before the certificate, as some proxies keep it, was refused: the JDK's certificate reader stops at
  the first block that is no certificate. We now pick out the blocks first.
- `join`'s check that `founding.yaml` and `cluster.json` belong together compared two keys by identity, and so
  refused every join. The first real join showed it.
- Trying a hosts file as people mistype it showed that a missing zone, or `East` beside `east`, was accepted and made a
  failure domain of its own. Both are refused now.
- Jazzer found nothing in 30 s each on the frames and on the call codecs.
