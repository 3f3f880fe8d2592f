# A repeat was refused before its trace was looked for

**Fixed in part.** This follows [an earlier fix](refusal-after-unmarked-attempt.md).

**Found by** a review of the manual, and an independent test of clients that repeated requests byte for byte. A call took effect, something changed, and its repeat got a final 4xx.

| What changed | Cause | Now |
|---|---|---|
| The queue, its policy or its tenant's standing, for a send with only a dedup ID | Only an invocation ID led to a look-up. | The owner's dedup ID does too. |
| A setting that makes the send invalid | Only "no queue" and "denied" led to one. | Any refusal but a quota's does. |
| What a change of the catalog names, such as its dead-letter queue | That was checked before the call had a stamp. | `Exchange.expectChange` has the note looked for. |
| The key was revoked | Nothing was known of the key. | 503, if the request was signed in a second before this node saw it go. |

**Rejected.** Keeping a revoked key's secret, so that its calls could look for their traces. That is exact, but a leaked key would go on spending its tenant's quota and asking for dedup IDs.
Also 503 for every forgotten receipt after a purge: each worker that held a purged message would retry in vain, to spare a repeat whose message is gone either way.

**Open.** A repeat still gets the plain refusal if:
- its key has expired, or was revoked in the second of its signature, or before the node started, or the client's clock is ahead;
- it is a partner's send with a dedup ID, since the answer would tell any stranger what the owner has sent;
- it is a receive, delete, change of visibility or purge whose queue or record has gone;
- it is one entry of a batch that a changed setting refuses.

**Cost.** For 315 s after a queue's change, an invalid send can take one more commit.

**Tests.** In `RetriesTest`, `aDedupIdIsTraceEnoughWithNoInvocationId` and the three that begin with `aRepeat` failed before. `soIsARepeatFromTheSecondOfTheRevocation` is expected to fail.
