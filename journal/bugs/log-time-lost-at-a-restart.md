# A restarted leader set log time back

**Fixed.**

**Found by** the simulator, whose seeds 93947 and 99969 reused a dedup ID after 381 s and got the old message's ID. An [earlier change](../separate-machines.md) cut the loss to 20 s for a stream with live keys. An independent review listed what was left.

**Cause.** An idle replica saves the time only now and then. One that restarted and won the next election went on from its saved time, though a voter that had kept running knew a later one.

**Fix.** The answers to a [roll call](vote-before-the-witness.md) carry the time.

When all replicas stop, time stands still for the outage, and up to 20 s before it count as part of the outage. That is by design: a key then lasts longer, and never shorter than 5 minutes 15 s.

**Test.** `LogTimeTest.replicaThatRestartsAndLeadsGoesOnFromTheTimeThatARunningVoterKnows`. It was not shown on real processes.

**Cost.** None.
