# A follower's catch-up took its last bytes, and `accept-loss` then got 503

**Fixed.**

**Found by** a simulated test of recovery, whose survivor had a disk of 4 MiB. It has not been seen at a real size.

**A wrong guess.** We blamed the survivor's restart. The disk was as full before that: 480 bytes were left, and the log waited for room.

**Cause.** A leader sends nothing to a follower that is exhausted, but knows that only from its acknowledgements. Once cleanup had lifted this one just above the mark, the leader sent the 60 entries that it lacked at once. They took the last 300 KB within 2 ms.

**Fix.** A stream's follower takes no committed entry while it has under a quarter of its reserve. That is the limit which its leader means to keep. New entries are still taken, since releases are among them.

**Test.** `FullSurvivorTest`. Without the fix 4 of the seeds 71 to 82 failed, and with it none of 71 to 130.
