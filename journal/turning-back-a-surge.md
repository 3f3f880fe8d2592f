# Turning back a surge of dials

**Decision.** Surges are **not** turned back, and the key exchange stays post-quantum. Turning them back was built and [taken out again](#why-it-was-taken-out), since stock SDKs' calls failed for good.

**The design.** Once a surge of dials has passed, a node closes the connections that still wait for a handshake, and SDKs retry their calls on connections that stand idle.
A warm cluster's stall after a stop of 0.7 s falls from 4.7 s to 2.1, which **misses the target of 1.4.** A cluster's first stop gains nothing clear. **A kill gains nothing, and may have become worse.** The herd was not run.

**The problem.** That stop stalled a client that dials for 5 s or more. [Shares, orders and threads](handshakes-off-the-loops.md) had not changed that.

## Where the time goes

Three one-core nodes carry 6,841 messages a second, which is 55% of their ceiling. Each gets 4,560 new calls a second, so the stop brings it 3,200 dials. The median call is quick again within 0.5 s.
The slowest spend 75 to 93% of their time waiting for a handshake, while their clients' older connections stand idle.

A profile of one node through such a stall, in µs for each dial, without its call:

| Part | Served | Turned back | The least |
|---|--:|--:|---|
| ML-KEM | 100 | | The library's, in plain C |
| X25519 | 68 | | 52, by `openssl speed` and a key pair |
| Key schedule, tickets, choice of certificate | 55 | | About 25 |
| Accepting, epoll and the channel | 20 | 25 | 12 are the kernel's |
| The engine and the pipeline | 30 | | |
| Netty's reads and writes for the handshake | 85 | | 30 are the kernel's |
| Compiling | 55 | | |
| A look at its first byte, and the close | | 30 | 25 are the kernel's |
| **All** | **about 410** | **55** | **250, or 150 without ML-KEM** |

A call costs the same node 120. Sessions did resume in that profile, which saves only the signature, 25 µs by `openssl speed`: TLS 1.3 repeats the exchange, and the library has no mode without it.
Two tickets cost 10 µs, so fewer would gain nothing. The certificate is ECDSA P-256, and Netty caches its compressed form. An operator's RSA key would add 315 µs to each full handshake at 2,048 bits, and 4,500 at 4,096, by `openssl speed`.

## The limit

A model of one node, in which a call dials if no connection is idle, and 400 are idle at first. It gives the slowest call, in s. "Calls first" is our policy, with the line in order.

| A dial costs, µs | The stop: calls first | All in the order of arrival | A kill, as a stop of 0.25 s at 83%: calls first | In order |
|--:|--:|--:|--:|--:|
| 410, as now | 3.4 | 2.9, after 13,000 dials | 4.4 | Never ends |
| 230 | 2.3 | 1.0 | 3.0 | 2.1 |
| 150 | 1.8 | 0.8 | 2.4 | 0.5 |
| 50 | 1.2 | 0.7 | 1.6 | 0.3 |
| 0 | 0.9 | 0.7 | 1.2 | 0.25 |

- **With calls first, no handshake is cheap enough.** Only the row of 50 µs meets 1.4 s, and that is the price of a close.
- **Strict order is quick only while a dial costs under about 230 µs.** Past that each held call brings a dial that holds up more than one other. The real node is on the wrong side, and a cold or disturbed one further still.
- **The herd cannot meet its targets.** 12,000 clients on each survivor are 6.4 s of its whole core, of which the neighbours leave 17%. Even with free handshakes their calls alone would take 8.5 s of that share, against a target of 6.

## The options

One node on one core of a busy machine, at 2,300 messages a second, with each call slowed to cost what it does among three nodes. Variants were switched in the running node. Each figure is one stop. The host's speed varied by half.

| Variant | Slowest, s | Dials |
|---|---|--:|
| Unchanged | 27, 6.6, 3.5, 4.6 | 2,700 to 31,000 |
| The oldest first | 4.5, 4.4 | 3,300 |
| And X25519 alone | 4.2, 4.3 | 3,400 |
| The oldest first, with half of the core | 4.1, and slow calls for 12 s | 11,600, the generator's limit |
| With four fifths, so nearly in order of arrival | 3.5 for 15 s; 23 with a higher limit | 11,600; 123,000 |
| And X25519 alone | 3.1 for 15 s; 51 | 11,600; 155,000 |
| Closing 4 a turn | 2.9 | 3,200 |
| 6 a turn | 2.2, 2.5 | 3,200 |
| **10 a turn** | 1.5, 2.1, 2.4, 1.5 | 3,300 |
| 16 a turn | 1.6, 2.0 | 3,300 |

Four more stops with closing collapsed, for 17 to 66 s. One ran beside another cluster, one began with the last variant's backlog, and in two the profiled node served no more than the offered rate. Closing cannot help a node with no time to spare.

A refusal by HTTP was not built: it needs the handshake first, which is the cost.

**X25519 alone was not taken.** It would let someone who records traffic now read it with a quantum computer later, for the clients that offer the hybrid. It saves a quarter of a dial, and the trials cannot tell it from the noise.
A resumed session could drop ML-KEM safely, as its secret descends from a hybrid exchange. But after a stall a client needs far more connections than it has tickets.

## Real SDKs

A close costs a call one attempt and a pause, so a gain for the generator could have been a loss for users. Stock SDKs with their default settings sent at fixed rates beside the generator, from its address. Three stops each, in turn:

| Slowest send, s | Without | With | Failed calls |
|---|---|---|---|
| JavaScript 3 | 4.7, 4.6, 4.6 | 2.2, 1.8, 1.8 | None |
| boto3 | 5.4, 5.3, 5.6 | 2.9, 2.6, 2.5 | None |
| Java 2, whose pool needed no new connection | 0.8, 0.9, 0.8 | 0.9, 0.8, 0.8 | None |

No call took a third attempt. About 60 calls of JavaScript took a second, against 7 to 19 without. **With retries turned off, such a call now fails where it might have waited.** It was never sent.

The rules keep that price bounded:

| Rule | Why |
|---|---|
| Nothing is turned back within 4 s of the last close | SDKs make three attempts. A call loses one in 4 s at most, as it could before. |
| Only once the line has stopped growing | Until then the pools are empty, and a retry would dial again. |
| Only 400 or more, which would take over a second | With 100, we saw a real surge go without for 3 s, and infer that a small one had just been turned back. |
| Each address keeps its oldest | A host that needs one connection has no other to retry on. |
| Ten a turn | Their calls lengthen the turns, so the pace follows the time to spare. |

[The switches of these trials](turning-back-a-surge.patch) apply to `2c2b04a2`. The first form paused while new dials waited. By reading, workers that must dial again after a kill would then have held up everyone. The second took its turns in spare time, where it queued behind new handshakes.

## Three nodes on a quiet machine

`bin/stress --nodes 3 --cores 1 --ceiling 12439 --warm 30 --calm 1 --rest 1` with nine stops, on each of two clusters, of the second form. The runs were ended before their messages had been checked.

| Stop | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Without | | 6.5 | | | 4.9 | | | 4.7¹ | |
| With | 4.1 | | 3.9 | 3.1² | | 2.2 | 2.1² ³ | | 2.1 |
| Without | 5.2 | | | | 5.0³ | | | 4.9 | |
| With | | 5.7 | 4.1² | 3.6³ | | 2.7 | 3.3¹ | | 3.5⁴ |

¹ X25519 alone. ² 20 a turn. ³ Handshakes keep their share while calls wait. ⁴ 5 a turn.

The first stops gain least. We suppose that both ends are still compiling their paths for failed calls.

The final form, on `2c2b04a2`: six new clusters, three at a time, each with two stops and then a kill that was watched for 11 s. Every message was checked.

| Slowest call, s | Without | With |
|---|---|---|
| The first stop | 6.4, 5.3, 5.2 | 5.0, 6.9, 3.3 |
| The second | 4.9, 4.6, 4.6 | **2.0, 2.2, 2.0** |
| The kill | 7.7, 4.2, 3.5 | **7.5, 6.1, 10.7** (not yet over) |
| Dials in the kill's first 2 s | 5,900, 2,300, 2,100 | 5,600, 3,800, 5,400 |

**Three runs cannot settle the kill.** In the two worst runs with the change, the dials had doubled before anything was turned back, so closing did not begin it. But those clusters had made far fewer handshakes in their stops, so their code for that was colder and their clients had fewer tickets.
The next trial should be a kill with no stop before it.

## Why it was taken out

The rules above bound a call's attempts, but SDKs also have **a quota of retries for each client.** In the JavaScript SDK 3.1205 it is 500, and a retry holds 14 until it succeeds: 35 at a time, for a pool of 50 connections.
The trials above had warm pools, whose retries succeeded at once and gave their part back. A client with no idle connection must dial again, and meanwhile its further calls are not retried at all.

An independent test stopped a node for 0.7 s while 3,000 dials came from 100 other addresses, and a new client with default settings sent 50 messages at once. The machine was loaded, so the times are rough.

| Node | Sends that failed for good, of 50 | Slowest, s |
|---|---|---|
| `641eee0c`, one thread | 0, 0, 0 | 4.5, 2.7, 2.1 |
| Turning back, one thread | **15, 11, 5** | 3.3, 2.4, 2.0 |
| Turning back, six threads, 6,000 dials | **15, 15, 15** | 3.5, 3.2, 2.5 |

Each got `ECONNRESET` after one attempt. None was stored or doubled. boto3's default retries have no such quota, and its 60 calls at once all succeeded. Every client of a node that has died is as cold at the survivors.

| A narrower rule, none of them built | Why not |
|---|---|
| At most 35 for each address | A client's dials are spread over loops and nodes, and each would take its 35. A generator with one address would gain nothing. |
| At most half of an address's | It fails with any pool of over 70, and gives up half of the gain. |
| Only addresses that have idle connections | Behind NAT those are other clients'. |
| Stop when an address dials again | Its retries come up to 50 ms later, and all of its 50 can be closed in 10. |

Each loop also kept its own 4 s between surges, so by reading a call could lose an attempt at each. [The code](closing-a-surge.patch) applies to `fb0ca812`.

## What stands in the way

- **The stop:** 3,200 calls at 120 µs and their closes at 55 are 0.56 s of a core, of which 45% is spare. That gives the model's 1.2 s, and we measure 2.0. The difference was not traced.
- **The kill:** in the slow runs the survivors served 3,300 to 7,600 a second for the first 5 s, of 6,841 offered. With nothing to spare, no order of work helps. It needs cheaper messages, warm code, or a load further below the ceiling.

## At the limit of connections

On 27 machines, pools grew until nodes met their limit. They then closed connections that were about to be used, and 1,200 calls a second ended with an unknown outcome.
Now a connection that was used in the last second, or has a call under way, **ends with its next answer,** and up to 64 on a loop may be leaving so.

Turning the newcomer away instead would let whoever holds the connections lock all others out. Closing whichever is answered next would make busy tenants pay for one with many long polls.

One node at a limit of about 4,200, under a closed loop that wanted 5,000, took both changes on and off in turn, four times for 5 s. With them it served 2,750 to 3,120 messages a second, and without 2,704 to 2,957.
Unknown outcomes were 11 against 26, so **loopback hardly shows the fault, and the gain is not proved** outside the gateway's tests. By reading, two cases remain: a connection that has been idle for a second is still closed at once, and so is one whose request waits unread.
