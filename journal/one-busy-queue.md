# One busy queue

**Today.** Clients still leave an overworked thread, and others do its sending, but it encodes its own messages: see [Threads that follow load](threads-that-follow-load.md).

## The problem

One queue in batches of 10 should carry 80,000 messages a second. It carried 67,081, and 52,000 on a slower host, where the figures
below were taken. Its shard's loop was at its limit while the node's six others were mostly idle. That loop's profile, from busy shared cores:

| Work | Share | Must it be on this loop? |
|---|--:|---|
| Encoding, checksumming and writing appends and replies to peers | 33% | No |
| A seventh of the node's client connections | 10% | No |
| Taking sends in: a checksum, and a copy into the log | 10% | Yes, as built |
| Applying both groups' entries | 14% | Yes |
| Picking messages, and copying their bodies out of the log's cache | 8% | The picking |

## Attempts

`benchmarks/headline.sh --batch 10 --queues 1 --tenants 1 --body random --window 2048` on 32 cores, measured for 10 to 12 s after 12 to 15 s.
The first two rows alternated. The rest are single runs, on other occasions. Each row includes the kept ones above it.

| Step | Messages/s | Send p99, ms | Kept |
|---|---|---|---|
| Before (`d31f2aa`) | 53,079; 52,445; 51,572 | 31 to 35 | |
| An overworked loop hands its messages to other loops' links (`82c398f`) | 58,756; 58,650; 63,800; later 63,161 | 78 to 84 | Yes |
| 8 MB of pending sends a stream, in place of 4 | 68,897 | 21 | Yes |
| 16 MB | 66,040 | 25 | No |
| 16 MB, and a turn's tasks cut off after 0.3 ms | 74,504 | 21 | No |
| 16 MB, and clients sent away from any loop over 60% of a core | 79,754; 80,880 with twice the window | 21; 43 | In the next form |
| Clients leave the overworked loop, at most one in 10 ms (`c11b798`) | 82,374 | 18 | Yes |
| The same, with tasks cut off after 0.3 ms | 85,237 | 18 | No: within the noise, and not tried on the main job |
| `c984784`, which moves the connections unclosed; 10 s of warm-up, on another host | 67,814; 76,492; 76,262 | 19 to 24 | |

So the goal is met only on a good host. The last row cost 101 to 116 µs a message against 90, and was not run alternately with the one
before, so host, warm-up and build are not told apart.

**The first step alone made the tail worse.** With the sending gone, appends waited longer for their acknowledgements than new sends took to come. The
buffer filled, and a refused call waits for the router's next tick. We inferred that from the cure.

## Why this form

- **Only when one loop is the limit.** A hand-over costs a wake-up, so doing it always would make the main job dearer. `Overwork` asks for 80% of a
  core and twice the others' mean.
- **Whole streams of messages, not just large ones.** An append that overtakes another is rejected. A change of link can do that once, so the thresholds lie far apart.
- **The helper encodes.** Otherwise the first copy of each body would stay. The price is that `Peers` now demands immutable messages.
- **Not until the helper's link is open,** since one that is being opened holds only one batch.

What is left on the loop is flat. The next step would be a loop for each of a shard's two groups, which the engine's design rules out. A [wide queue](wide-queues.md) has no such limit.
