# A suspended tenant's unmarked repeat is refused though it took effect

**Open** for a call with an invocation ID. With none it is a [limit](../docs/guarantees.md#retries). A numbered retry gets 503, as it should.

**Found by** a review of the manual, which called all of it a limit and had no proof.

**Cause.** The gateway refuses a suspended tenant just after it has checked the signature, before any action can [look for a trace](bug-refusal-after-unmarked-attempt.md).
The repeat has no effect, so nothing is lost or undone. But its 403 says that the call did nothing, and an application that believes it may send the job again once the tenant is resumed.

## The two histories

| The call has | One history | The other | Can a node tell? |
|---|---|---|---|
| No ID | A send is stored, and its answer is lost. The tenant is suspended. A proxy repeats the send. | A send is stored and answered. A second, equal one is signed in that second, and held up until after the suspension. | No. Every node gets the same bytes at the same times, and only the second may be refused. |
| An ID | The same | The first copy is lost on its way, or the second send has another ID. | Yes. The signature can still be checked, and the shard has the key only in the first. |

So there is no proof for a call with an ID.

## Options

None was built.

| Option | Why not |
|---|---|
| Answer 503 to every call of a suspended tenant that may write | It is complete, and a few lines. But the manual promises `AccessDenied`. SDKs would retry each call, so suspending a flood would multiply its calls, and a balancer that counts 5xx would take sound nodes from other tenants. |
| Do so only for requests that were signed before the suspension | A client's clock may be 15 minutes ahead, so either some repeats are missed, or it is the first option for 15 minutes. |
| Look for the call's trace, for 315 s after a suspension | It is the right fix. Sends and changes of the catalog have such a look-up, behind the check that refuses them. Deletes, changes of visibility, purges and move tasks each need a new call to their shard that only looks. |

**Test.** `RetriesTest.anUnmarkedRepeatOfAStoredSendIsNotRefusedForItsTenantsSuspension` is expected to fail.
