# Two of 100,000 seeds failed for faults of the simulator

**Fixed.** The sweep before 0.3.0 found them, and a later review traced them.

**Seed 1804227: a shard closed for good.** Two nodes each began a new run in the same process, and then restarted. The simulated network credited the new runs' queued stamps to the old runs, so both took themselves for rolled back.
A real link hangs up first (`OutboundLink.flush`). A stamp now says which meeting its sender had given up.

**Seed 803337: `KEEPS_SERVING`.** A queue's only call in that second was answered in 3 ms, as overtaken and in doubt. The history had no outcome for that, and recorded a call that never ended. It now has one, with the answer's time. Whether that refusal was needed was not traced.

**Test.** On 0.3.0 both seeds fail, and both pass with this change alone. They are kept among the failed seeds, though later changes give them another course.
