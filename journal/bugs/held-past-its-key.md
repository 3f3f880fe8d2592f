# A request that was held for over five minutes was taken for a new call

**Fixed** for every purge with an ID, by [the rework](../a-retry-undoes-nothing.md), and for most sends that their SDK has retried. Other sends, and purges with no ID, are [limits](../../docs/guarantees.md#retries): a held request and a new call from a client with a slow clock are the same bytes.

**Found by** ourselves, in [suspended machines](../suspended-machines.md). A proxy, or machines that sleep in turns, can deliver a first attempt after its retry's key has expired. A send is then stored twice, and a purge takes newer messages.

**Cause.** A key lasted 315 s, and a signature lasts up to 30 minutes.

**Wrong guess.** That all keys would have to last that long, at six times the memory. A held attempt does harm only if its client has gone on, and then it has made a retry.

**Fix.** A marked retry has a tag of its own, and the stream keeps its key in a second table for 35 minutes. No older entry has that tag, so those apply as before.

**Test.** `SharedKeyTest.aFirstAttemptThatAProxyHeldBackForAsLongAsItsSignatureLastsDoesNothing` failed without the second table.

**What that missed.** An independent tester lost 20 of 20 messages to a held purge whose retry had succeeded on an empty queue, soon after a deletion of its name. Such a retry makes no mark but a bar, and only marks were kept for longer.
Bars now are too. `HeldPurgeTest` failed before.

**Doubtful IDs.** Their retries have entry kinds of their own, which leave the key in the second table. An attempt with a lower number is then refused, as it was within five minutes.
A retry that was only matched with a lone attempt leaves nothing. We saw that in time by reading: a fork's new send would have been refused, and its retry merged with the other's.
`aFirstAttemptUnderADoubtfulIdThatAProxyHeldBackForMinutesIsNotStoredAgain` and `aMarkUnderADoubtfulIdIsLockedOutForAsLongAsItsSignatureLasts` failed before.

Since [such retries are refused](two-sends-one-stored.md), the refusal leaves the key there too. That closed a held second attempt of three, and Kotlin's numbered retries.

**Rejected.** Refusing first attempts that were signed over five minutes ago. A slow client or a fast node looks the same, and an SDK that numbers no attempts could then never send.

**What is left,** for sends alone. `SharedKeyTest.anUnmarkedCopyOfASendIsKnownWhileItsSignatureLasts` is expected to fail. To close it, every send's key would have to last 35 minutes.

| Case | Why |
|---|---|
| No ID, or a retry that is not marked | Nothing says that an attempt is still out. With no ID, the held one is the same bytes as a new call. |
| A dedup ID | Its window is promised to end. |
| Over 8,192 retries at a shard in 35 minutes | The table is bounded, so that a client which marks every send cannot fill the memory. |
| A queue that is widened in between | Its former widths are dropped after 315 s. See below. |

**Tried for an unmarked copy.** Both were taken out.

| Attempt | Result |
|---|---|
| [Keep every first attempt's key](../every-key-kept.patch) in the second table | That test passed. But plain sends fill the table: after 8,200 of them a retried send was stored twice, which is safe without the change. With no bound, keys take 6.7 times the memory, so by arithmetic a node of 256 MB would refuse sends past 900 a second, not 6,000. |
| [Answer 503](../old-sends-refused.patch) to a first attempt that was signed over 300 s ago | On a real node, boto3 with a clock six minutes slow took 22.6 s for 40 sends, against 0.4 s on 0.3.0. With retries off, 0 of 40 were stored, against 40. The manual allows 15 minutes. A copy from a clock that is ahead would pass anyway. |

There is no third way. A node that has forgotten the key sees the same bytes and state for the copy as for a slow clock's new send. So it stores both, refuses both, or keeps every key for 35 minutes. Storing both loses nothing.
Keeping the older keys on disk alone, in an index that only old signatures consult, would spare the memory. That is a new structure in the stream, and was not built.

**Tried for a widening.** We kept the former widths for 35 minutes, and `WideningTest.aFirstAttemptThatIsHeldPastAWideningIsNotStoredAgain` passed. But sends then need the former parts for as long.
With the first of four shards down, 400 s after the widening, 60 of 60 sends failed, of which only 12 belonged to it. A queue that is still too hot would also wait 35 minutes for its next widening.
We took it out, with its test. Moving the retried keys to the new parts would cost neither, and was not built.

**Cost.** Up to about 250 KB of the memory for dedup keys, for each replica of a shard that has had retries. Its sends then probe one more index, and if it is quiet it writes a tick every 10 to 20 s for 35 minutes, not five. The effect on speed was not measured.
After a retry under a doubtful ID, a fork's equal send takes a second attempt, and its purge of that queue is refused, for 35 minutes and not five.
