# A partner's repeat was refused though it had taken effect

**Fixed** in 0.4.0 for sends, receives under a suspension, and changes of a topic. The rest is a [limit](../../docs/guarantees.md#retries).

**Found by** a tester (a model), on real processes. Each of 48 actions ran under 136 mixes of caller, event and kind of retry, on this release and on that of format 8. Comparing the two showed one regression. Most came from a plainer check: a repeat of a success that gets a 4xx.

| A proxy repeats a partner's | After | It got | Cause |
|---|---|---|---|
| Send, publish or receive | The owner's suspension | 403 | The first check under a known route threw, where every later one returns a failed future. So the call ended before it [looked for its trace](suspended-tenants-repeat.md). |
| Change or deletion of a topic | The end of its grant, or of the topic | 404 | Strangers are turned away before the call has a stamp, so its note was not sought. A partner's own `DeleteTopic` was enough. |

The second had been hidden for a suspended partner, whose calls on topics all got 503 until they began to look for their notes.

**Fix.** `Routes.runOnce` returns that refusal, and `TopicActions` names its change before it checks the caller. A note is found only by its own call, so a stranger learns nothing.

**A wrong lead.** The first runs signed each repeat anew, and seemed to remove a later tenant of the same name. A first attempt with another date is a new call. A proxy keeps the date.

**What stays.** Once a policy refuses it, a repeated receive, delete, change of visibility or purge gets the plain refusal. Its shard may still hold a trace, but only sends ask for one there. The guarantees had left this case out.

| Way to close it | Why it was not taken |
|---|---|
| 503 for each such call with an ID, for a while after the policy's change | Every SDK sends an ID. A partner that is shut out would not get its plain refusal, and a stranger could see when a policy changes. |
| Ask the shard for a trace | That is the right fix. But it takes a look-up for each kind of call, which callers with no grant could cause. |

**Tests.** The two in `RefusedRepeatTest` that begin with `aPartnersC` failed before, in all six cases. `aPartnersRepeatOfAPurgeIsNotDeniedOnceItsGrantHasBeenWithdrawn` is expected to fail.
