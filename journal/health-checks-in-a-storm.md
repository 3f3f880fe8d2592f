# Health checks in a storm of handshakes

**Decision.** A node answers a balancer's health check without TLS, on its TLS port, and ahead of the handshakes that wait. `deploy/haproxy.cfg` checks that way, every second.

## The problem

Through the shipped HAProxy, a zone's cut took the rate to **zero** for seconds, again and again, while the nodes stood idle. Its log showed all of them marked down with "Layer6 timeout".

A stall makes HAProxy dial the nodes for thousands of calls at once. A check's handshake waits behind those, and three misses of 2 s mark the node down. Its calls are then cut, so all their clients dial again.
The nodes used half their cores, so that line was in HAProxy. Since [handshakes yield to calls](../docs/internals/routing.md#other-floods), a full node has such a line too.

## Options

| Option | Verdict |
|---|---|
| Keep idle connections to nodes for 2 minutes, and not 5 s | Kept, but alone it did not help: all three nodes were marked down again. |
| Shorter turns in HAProxy (`tune.runqueue-depth 24`) | No node was marked down, but that run's generator was saturated before the fault, so it shows nothing. |
| `maxconn` for each server | Reasoned only. Each long poll holds a connection, so no one figure fits. |
| A cheaper search for the queue's URL | We suspected it. `perf` gave the regular expression 0.03%. |
| A port of its own for checks | Reasoned only. Either it is off by default, or it may collide. |
| **The check in the clear** | Chosen. |

Only one request line is taken that way, and the gateway is handed a constant in its place, so no credential or body can be served unencrypted.
A connection that has waited 300 ms has one byte read, which tells a check from a handshake. To let Netty read would have taken each waiting greeting out of the kernel and into memory that no budget covers.

0.2.0 answers such a check with 400, which the file counts as up. So during an upgrade its nodes are judged only by whether they answer.
The check no longer proves the node's certificate. By default its peer links use the same one, so a node with a bad one is not ready either.

## Measured

Three nodes of one core, and HAProxy and the generator on four more, at 4,800 messages a second. The two files ran side by side against the same build, once each. The new one also has the longer pools and a connect timeout of 10 s, and the three were not timed apart.

| | As it was | Now |
|---|---|---|
| 16,000 a second offered, with a timeout of 2 s | Every node was marked down. The run was stopped, with its messages unchecked. | 8,900 a second, and none was |
| The same with a timeout of 15 s | 7,600 a second | 8,800 |
| A node is cut off for 15 s: the worst 5 s, which came after its return | 56% of the rate | 73% |
| The slowest send then | 44 s | 18 s |

**A zone's cut still misses its targets through HAProxy.** The failover's third of a second makes clients dial 1,800 connections, which `maxsslrate` lets in over 7 s, and each has a call waiting for it.
When the node returns, HAProxy has no connection to it, and used three of its four cores while it dialled.
After the overload with the long timeout, the new file's median stayed at 13 to 43 ms for 15 s, against 5 before. That was not traced.
