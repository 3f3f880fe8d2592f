# Why a kill behind the balancer became slower

**Finding.** The cause is that [receives went back to HTTP/1.1](bugs/balancer-refused-large-receives.md), and not the admission. They stay there, since sharing a connection failed calls. **The target of 0.25 s is missed.**
One fault of our file is mended: a receive that a dead node refuses now goes elsewhere at once.

**The problem.** A kill stalled healthy nodes' calls for [1.1 to 3.0 s](second-timing-of-the-new-controls.md), where it had been [0.8 to 1.4](first-timing-of-the-new-controls.md).

## One change at a time

`bin/stress --clients balancer --nodes 3 --cores 1 --ceiling 12439 --warm 25 --calm 3 kill --seconds 7`, with [probes, and no return](the-saturated-rate.patch). Each figure is a new cluster, beside one other on a quiet machine. Every message passed its checks.

| Setting | Slowest, s | A survivor's handshakes in 6 s | Clients' dials |
|---|---|---|---|
| Unchanged | 1.4, 0.90 | 1,737, 1,866 | 893, 901 |
| **Receives on HTTP/2, by the file of `07a499ae`** | **0.39, 0.31** | 1,225, 1,245 | 327, 426 |
| No admission | 1.4 | 1,716 | 1,001 |
| Handshakes keep their share while calls wait | 2.6 | 1,830 | 723 |
| HAProxy gives a dial up after 250 ms, and tries again | 3.0 | 2,982 | 1,070 |
| **No `alpn` for receives,** on a later build | 0.84, 1.0 | | 562, 357 |

About 1,250 of the handshakes are the dead node's idle pollers'. The rest are the balancer's, for receives that pile up, and a handshake waited up to 2.8 s. HAProxy and the generator also nearly fill their six cores then, which is the generator's lateness.
Both attempts to hurry those dials made it worse. The last row's stall is within the range of the first, so **no gain in the stall is shown.** Its clients did dial less, in both runs.

## HAProxy misses a refusal

Its log showed 327 calls in the state of connecting to the dead node, for up to 0.6 s, while it had no socket to that node. They were cut when the node was marked down, and their clients had to dial.

We first blamed its pause of a second before a retry. A mock on loopback showed no delay, with a closed port or with a reset after accepting. It took a tun device that refuses each SYN 1 ms later, as a real network does. Of 100 calls to that server, with HAProxy 2.6.12:

| The server has TLS, and | Calls that hung until the timeout |
|---|--:|
| Nothing more | 0 |
| `alpn http/1.1` | 99 |
| `proto h2`, or `proto h1` with that `alpn` | 0 |
| `alpn h2,http/1.1`, with `tfo`, `tcp-smart-connect`, `retry-on all-retryable-errors` or no `abortonclose` | 100 |

So the refusal is lost while the protocol is still to be chosen. Receives need no choice, and their `alpn` is gone. No test in CI shows this, since loopback refuses at once. The mock is in the patch.

## What is left

- **Sends and deletes still hang so,** until the node is marked down, in 0.5 to 1.5 s. Their `alpn` is what lets the file serve nodes of `641eee0c`. With `proto h2` in its place and TLS, no server of that backend passed its health check. We take it that the check then speaks HTTP/2, which a TLS port does not answer in clear. Without TLS, as for `behindTlsProxy`, a call got through.
- **Receives on shared connections** would give 0.3 to 0.4 s. That needs a HAProxy in which a slow reader stops only its own stream.
