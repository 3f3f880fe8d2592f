# The check of fairness did not wait for a receive that its client had given up

**Fixed.** It was a false alarm of the simulator. The queue had chosen fairly.

**Found by** a sweep of `342fae93`, in seed 3500668.

**How it showed.** A quiet group's message was unreceived after three receives, a second after its leader's log was damaged.

**Cause.** This is from a trace of every pick and fetch on that commit.

| Second | What happened |
|---|---|
| 10.49 | Node 2 died. |
| 10.88 | The first receive after the send chose the quiet message, 1112, and nine others. The body of 1108 was damaged, and its repair asked node 2 first. |
| 10.99 | The client gave that receive up, so the check did not count it. |
| 11.04 to 11.25 | Three more receives passed over the ten, which were reserved. |
| 11.38 | The check found 1112 unreceived, and failed. |
| 11.88 | The repair gave up on node 2, and node 3 sent the body. With the run allowed to go on, the first receive then claimed all ten. |

**Wrong guess.** The message had been set aside as unreadable.

**Fix.** If the message is unreceived within 3 s of a receive that got no answer, `QuietGroups` looks again until those have passed, also at the end of a run. It makes no further receive, so the message has no more chances than before.

**Not changed.** A repair that asks a dead replica first holds up its receive for a second.

**Test.** On `342fae93` the seed fails, and passes with this change alone. The planted bug `no-group-is-noisy` fails the same seeds with either check.
