# Permits on a thread that is kept from running

**Decision.** A thread that is under 80% busy never counts as saturated, and regains its permits ten times as fast. A turn of over 25 ms still cuts them.

## The problem

On [27 machines](the-tail-on-27-machines.md) at 150,000 messages a second, with no fault, the p99 of each ten seconds was 250 to 1,200 ms. Nearly all the time that calls spent in a line was in `turn`, on the few machines whose host was taking two cores or more.

| One node, by tens of seconds | Cores that its host took | Its fullest thread | Calls in line, on average | A send inside it |
|---|--:|--:|--:|--:|
| Calm | 0.1 | 75% | 0 | 10 ms |
| Twenty seconds later | 3.2 | 64% | 237 | 66 ms |
| Ten more | 3.6 | 58% | 401 | 99 ms |

The leader of the busiest queue had up to 315 calls in line, while its three threads ran 57 to 61% of the time.

[Admission](admission-by-turns.md) times turns by the clock, so a pause looks like a long turn, and cuts the permits. They came back at 20 a millisecond, which suits a node of one core. Here calls arrive at 40. So a line formed, a line counted as saturation, saturation shortened the allowed turn from 25 ms to 6, and every small pause then cut again.

## The options

All nodes ran [five variants](permits-lab.patch) in turn, for ten seconds each, five times over. The first second of each is left out.

| Variant | p50 | p99 | p99.9 | Slowest, ms | Seconds in line | Cores |
|---|--:|--:|--:|--:|--:|--:|
| As it was | 20 | 884 | 1,966 | 3,538 | 22,017 | 36.5 |
| No admission | 20 | 147 | 278 | 819 | 230 | 35.4 |
| Only a thread over 85% is saturated | 18 | 172 | 507 | 2,228 | 3,175 | 34.7 |
| **That, and 200 permits a millisecond below it** | 17 | 131 | 311 | 1,507 | 115 | 34.5 |
| No admission, and another thread from 60% for 92 | 18 | 163 | 409 | 1,179 | 320 | 36.1 |

The hosts' theft changes by the second, and one of the first row's five spans makes most of its p99: they had 139, 246, 1,835, 115 and 70 ms. So the time in line is the firmer evidence. More threads gained nothing, presumably since the host takes from the whole machine.

## What failed

- **The trial's own estimate of the load,** from the lengths of turns, misses turns that are shorter than a millisecond. With it 21 tests of floods failed. `Loop.threadLoad` already knew.
- **No cuts at all for a thread with slack** passed the tests of floods, but by reading has a hole. That load leaves background work out, so a flood beside handshakes and a catch-up could stay under 80% with turns of any length.

`AdmissionTest.aThreadThatRunsInFitsAndHasTimeToSpareHardlyKeepsCallsWaiting` has the case. A call's mean time in line fell from 4.2 ms to 1.1 there.

**The cost.** A flood is slowed only once its thread has passed 80%, which takes up to 0.6 s more.
