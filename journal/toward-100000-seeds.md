# Toward 100,000 seeds

**A record.** The list has 5,000 seeds of each of 20 shapes: from 300,000 and from 800,000 into the million of each of the [ten families](../docs/internals/simulation.md).
The shapes took turns, ten seeds at a time, and every 25th seed ran twice.

## The first 38,290

| Code | Seeds | Failed | Cause |
|---|--:|---|---|
| `5217e075` | 1,960 | | |
| The same, with a cheaper simulator and a [stricter check of fairness](tests-changed-after-failing.md#a-bound-on-the-excuse-for-a-quiet-message) | 13,860 | 5300162, 5800216, 5800332 | [A check took two subscribers' copies for one message.](tests-changed-after-failing.md#a-change-of-another-subscribers-copy) |
| `b94cae5f` | 11,940 | 6801305 | **A wrong answer:** [long delays ended early](long-delays.md#the-clock), for an outage was counted twice. |
| `c08ef552` | 5,510 | 5801571 | [A check fell into a handover.](tests-changed-after-failing.md#a-lead-that-was-passing-between-two-healthy-nodes) |
| `38da0bbe` | 5,020 | | |

Each of the five passes on the code that it failed on, with its one fix added.

## What a seed costs

The manual said 0.09 s. Over all shapes it is about 0.5 s, on cores of their own whose caches were shared with a machine at a load of 100.
The profile is flat. The queue of events took 13%, and no other method over 2.3%. That queue is now two heaps, and three checks that ran for each event or message are cheaper.

Four JVMs ran the same seeds side by side for 240 s, each on one core with the serial collector. No option helped.

| Options | Seeds done |
|---|--:|
| None | 250 |
| Compact object headers | 250 |
| Those, and a young generation of 12 MB, to stay in the cache | 140 |
| Those headers, full type profiles and no AVX-512 | 170 |

Nor did the Graal compiler: after ten minutes it took 470 ms a seed, and C2 beside it 457.

## A throttled node that seemed on time

`SlowNodeTest.overloadOfAllNodesMovesNoLeadAsItBeginsOrEnds` failed with 5 of its first 100 seeds. We had blamed the staggered onset, but in seed 42 the lead moved two seconds after it.

The test lets each node run for 5 ms in 50, so a node can be on time for every tick of 100 ms. `DelayMeter` knows that, and probes on a beat of 31 ms, but only just after a sync.
The overload made syncs rare. Node 1 then fell from 30 ms late to 0 and node 3 stood at 3, while node 2, whose ticks were late, judged itself faulty.

| The probes go on | Seeds that fail | Cost |
|---|--:|---|
| For 100 ms after a sync, as before | 5 of 100 | |
| For 1.2 s after a sync | 0 of 100 | A node with one write a second never rests. |
| **Also while the loop is late** | 0 of 200 | None for a healthy node. Chosen. |

`DelayMeterTest` fails without it.

## Shares that all fall

**[Fixed since](bugs/leads-kept-moving.md).** `BalancingTest.nodesWhoseLinksFillTakeFewerLeadsWithoutOverloadingTheRest` failed with seed 95, of 90 to 97. Its nine nodes have room for 39 leads, and carry 36.
A trace of each node's leads, share and round trips showed three steps.

1. **One cut too many.** Round trips are judged over 3 s, so they stay long for 2 s after a link has emptied. Node 3's lead took 2 s to move, the next cut was due after 4 s, and it fell to 25% when it was already relieved.
2. **A full node is not relieved.** The balancer counts the share that a node withholds as traffic, so node 3 now looked as full as any. Node 6 kept a lead too many for 10 s, until it was ejected, and its four leads filled others.
3. **Shares are relative.** Each relapse lengthens a probation eightfold, up to 300 s. After 98 s eight nodes offered 25%, and soon all did, which says as little as if all offered 100%. The only step left was to 0.

Nothing is lost, but some node's links stay full to the end of the test. Two remedies were then untried: no second cut until the first has moved a lead and been measured, and no probation while all partners are short.
Either changes a controller that was tuned on real links, and should be measured there.

## A majority that would not vote

Seed 5300381 wiped nodes 2 and 4 just after a shard's voters had changed from 1, 3, 4 to 2, 3, 4. Node 1 had not heard of that, so by its own list it and node 3 were a majority.
But node 3 has the newer log, and never votes for it. The shard stayed closed, and `accept-loss` found no loss to accept. Nothing more was lost, but no command led out.
It now counts only the votes that a candidate's log can win. Where all replicas know the same voters, that changes nothing.

The [last run](the-last-checks-of-0.3.0.md) came after all of this.
