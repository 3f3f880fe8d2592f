# A state store waited for its stream's appends, and after an accepted loss deleted messages returned

**Fixed.** It came with [diverged replicas](committed-entries-dropped-silently.md), so no release has it.

**Found by** a sweep of accepted losses at `342fae93`, in 3 of 800 seeds. 3000303 and 3000784: "a message that was moved comes once". 3000322: "whatever it knows to be gone stays gone".

**The trace.** Each run starves only the survivor's stream. But when the other disks went, its state store lacked 7, 20 and 60 entries, and had taken none for 2 to 4 s.

**A wrong guess.** It looked like [the catch-up window](moved-message-came-twice.md) again. But the appends arrived, and the survivor dropped them.

**Cause.** A long cut ends with a roll call. For 5 s after one that meets another term, a replica takes no entries until its twin has the *present* leader's lineage. The roll call's answers had brought that. Then the lead changed, and a new leader sends its lineage only with its appends.
So whatever held up one group's appends held up both groups, and a loss took more than it had to.

| Option | Verdict |
|---|---|
| Have the run wait until the state store is level | It hides the fault. |
| Let any lineage since the roll call do | The first may be that of a rolled-back leader, which has not yet come as far as the fork. |
| Send every lineage as urgent | It could no longer be sure to precede its entries, and every election would pay. |
| **Ask for it on a heartbeat, while the twin waits** | Chosen, and the only one built. The rule for waiting is the same. It costs such a replica at most one question a tick and term. |

**Test.** `ReturningTwinsTest`, whose three seeds gave a deleted message again. The fix shifts the stories of the simulator's seeds. So we also replayed each at `342fae93` with the fix switched on only as its last cut healed. The lead changed at the same moment, and all three passed.

**A late answer.** Answers can arrive after a newer lineage that came with a chunk, and the fix makes more of them. The older replaced the newer, so the snapshot was installed without its past. Now the newer stays. Reading found that, and `OvertakenLineageTest` shows it.
