# A bounded share for handshakes

**Decision.** Clients' TLS handshakes run on the loops, in their spare time or else a fifth of it, and a seventeenth in a turn that leaves calls waiting. The threads for handshakes are gone.
[The second form](#the-second-form) replaced the fiftieth that the first sections arrive at.

Figures are single runs of three one-core nodes, as in [admission.md](admission.md). 90 tenants had up to 36,000 calls under way, each with a timeout of 2 s. A closed loop carried 12,000 to 13,700 messages a second.

## The problem

A waiting call occupies its connection, so the next one dials, and each timeout throws a handshake away. At half the ceiling, the generators' start alone set that off, and it never ended.
In a profile the handshake thread had 33% of a node, and the loop's part in opening and closing connections another 20%. A thread's share is the scheduler's to give, so nothing of ours bounded it.

## What each step gained

| Build | Messages a second at three times the ceiling | Dials a second | 5 to 10 s after the load fell to half |
|---|--:|--:|---|
| Before | 4,600 to 5,700 | 5,000 | Still collapsed |
| An early 503, and a fifth for handshakes | 3,400 to 4,500 | 3,400 | Recovering: 8,500 |
| The same, once all had connected | 6,800 to 10,200 | 400 | Recovering: 7,900 |
| And a fiftieth while calls wait | 13,200 to 17,400 | 7,700 | Recovering: 10,600 |
| A two-hundredth | 11,300 to 13,700 | 7,000 | |

That ceiling was soft, since the compiler was still at work. Against a firm one of 19,900, with data in memory, the fourth row's rule kept 12,200 to 16,400, or **73%, where the aim is 85%**.
Turning away 2,400 dials a second took 12% of each node.

We had expected the second row to be the fix. But every connection that is let in makes a call each second or two, whether or not it can be served: a send that is refused, or a poll for a message that was never stored.
With 12,000 connections a core, those took a third of the capacity. A connection that is kept out costs an accept and a close, about 45 µs, nearly all in the kernel. So the cheapest place to shed load is before the handshake.

The price is that a quiet tenant's new connection waits with the flood's, since its tenant is not known yet. Addresses therefore take turns. On one address its p99 was often 4 s.

At first "calls wait" meant 250 ms. With 90 equal tenants at 70% of the ceiling no call waited that long, handshakes kept their fifth, and only 86% of the offer was served 10 to 30 s after a pause.
With 20 ms, seven runs gave 102, 91, 90, 109, 107, **80 and 83%**. The two under 85% were not traced. A flood's own calls always wait longer than that, so beside a quiet tenant the 250 stayed.

## The second form

Nine one-core nodes under `bin/stress`, with six cores for the generators. Figures are single runs. Other work shared the host, and the ceiling drifted between 25,000 and 47,000 messages a second, so each is given beside its own run's ceiling.

A connection that carries one call costs a node 370 µs and the generator 530. Only 54% of the node's part is the arithmetic that the share counts, so "a fifth" was about a third.
Each call that is held up brings a dial, which costs four or five calls. Handshakes that displace calls therefore multiply, and those that take only spare time do not.

| Seen | Cause | Now |
|---|---|---|
| After a kill, 10,500 dials in a second, at 60% of the rate | That multiplication | A turn that leaves calls waiting gives a seventeenth |
| Sends of 5 s as a closed loop began, and on 27 machines beside idle cores | Any call that had waited 20 ms held all threads of its node to a fiftieth | Each thread judges its own turn, and fills a short one up to 3 ms. The node's flag and its three thresholds are gone. |
| The nodes began 3,600 handshakes a second for a minute, and the generator kept about 400 | It began all its dials at once, so each timed out behind the others. Its diallers had half of its cores. | It begins a few between reads. An attempt's timeout leaves out that wait, and its latency does not. |
| One timeout made the generator shun a node and dial the others | Its stand-in for a balancer's checks | Only a node that answered nothing meanwhile is shunned. One that returns starts slowly. |
| Cold nodes took over 5 s to set up 600 queues, so a script could not start | We blamed our first try, which gave a seventeenth to every long turn. But it came again in 2 of 9 later runs, and 0.2.0 was no quicker beside one, so it was probably the host. | A fifth, unless calls were left waiting. The two floors were never compared in a storm. |

| Build | Goodput, of the ceiling | A kill's slowest call |
|---|---|--:|
| First form | 62%, with 100,000 a second offered to a ceiling of 28,000 | 4,522 ms |
| A ninth for the fiftieth | 43 to 49%, in that run | |
| Spare time, and the mended generator | 77 to 95% by the step, with 100,000 offered to 26,000 | |
| And [the changes to admission](admission.md#a-second-look) | 80% at three times the ceiling, and 86% at 1.2 | 1,335 ms |

The third row's two changes were not timed apart. The generator's collapse shows that **the first form's figures measured the generator too.**

Twice the ceiling kept 86%. In the runs at two and three times, 4 and 8 replicas logged a silent leader. Each had just been traded away, and no member did so. **Replicas are still traded during an overload.**

Through the shipped HAProxy, three nodes at twice their ceiling kept 86%, and no health check failed a node. But that ceiling of 6,871 was soft, since the backlog cleared at up to 11,500. Goodput was 3,000 to 5,700 for the first 30 s, while clients connected at the balancer's 300 a second.

**A stall can still last.** Three nodes at 70% of their ceiling, with 12,000 connections each and timeouts of 2 s, served 102, **84, 69,** 108, 105, 106 and **78%** of the offer after a pause of 3 s. The first two runs had turns of 10 ms. One run of 0.2.0, with its own generator, served 58%.
In the worst, the other nodes' clients had their full rate until the paused node got its leads back, while 3,000 dials a second still came to it. Then they dialled too. Each second brought 4,000 failed dials, 2,500 refusals and 1,500 empty polls.
Not tried: keeping leads from a node with a long line of handshakes.

It still ties a call to its own dial. A client that takes whichever connection is free first would be spared most of what is left of the tail, but not every SDK does that.

## Not done

- **A cheaper key exchange.** Three quarters of a handshake's arithmetic is X25519MLKEM768, and over half of that is its post-quantum part. To drop it would weaken what clients ask for. Resumption in TLS 1.3 repeats the exchange, and saves only the signature, which is 4%.
- **Leaving connections in the kernel's backlog.** That is free, but first in, first out: every one accepted would have been given up already.
- **One line with `Loop.inBackground`.** Handshakes would take turns with each group's catch-up, just when a zone's clients return. `Background` keeps the accounts of both.
