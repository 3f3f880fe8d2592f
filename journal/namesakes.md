# A retry and a tenant's namesake

**Decision.** A change of a tenant leaves a second note, under a hash of its call and of something that only this tenant can have. Another attempt goes on only if the name's tenant has that. No stored form changed.

## The problem

Admin calls name a tenant, and a name can be removed and taken again, even with the same account ID. A call's note said that it had succeeded, but not on whom. So on real nodes [a retried `CreateKey` read a later tenant's messages](bugs/retried-key-of-a-later-tenant.md), and [a retried `CreateTenant`](bugs/retried-tenant-creation-gets-503.md) could never be given a key.

Reading every call that names a tenant showed more of the kind:

| Call | What happened |
|---|---|
| A retried suspension, resumption or change of quotas | It changed nothing, but answered with the later tenant's entry, as if it had. |
| `CreateKey` with an ID, but no attempt's number | It left no note at all. |
| Any retry whose first attempt left no note, as when that was lost on its way | It acted on the later tenant. A removal removed it. |
| One attempt that was held up between two of its steps | It went by the account, which another tenant may have had by then. |

## Options

| Option | Outcome |
|---|---|
| Compare the account in the note | A later tenant can be given the same account. |
| Compare a key's age with the note's | Built earlier, and undone: it failed with a clock 5 s ahead, and within one second. |
| Store the tenant's creation revision in the note | The plan, and not built. Rows and pages of notes would each need a new form, so the hole would stay open until finalizing. A creation also cannot know the revision of its own write. |
| Derive the key's ID from the call | Not built. It serves only calls that make keys, and the catalog would have to know how the gateway makes IDs. |
| **A second note** | A note is only a hash, so one under hash(call, witness) records a fact that can be tested but not read. That is all a retry needs. Nodes of the last release keep such notes like any others. |

The witness of a change is the revision of the name's entry, which only a creation writes. That of a call which makes a key is the key's random ID. This settles the creation's own revision, and also stops a repeat from replacing a key that has been revoked or rotated since.

A retry with no note has no witness. The call may have begun before the name changed hands, or after, and the requests are the same. So a removal leaves a note under the name, and a marked retry is refused while the next tenant is under 315 s old. That rule alone serves `RestoreOrphan`, whose success leaves no orphan for a retry to take.

In the simulator an operator replaces a tenant amid faults while calls for its keys are retried. Forty seeds passed, and 39 of them failed with the check taken out.

## The cost

- A change of a tenant with an ID writes two notes in place of one, in the same write.
- A sound retry can get 503 in the five minutes after a name is taken again. A new call works at once.
- So does the retry of a call whose first attempt went through a node of the last release, which leaves no witness.
- A retried `CreateTenant` leaves its lost key valid, as a retried `CreateKey` does. Revoking it would be wrong if the first answer did arrive.

## What stays

| Case | The two histories |
|---|---|
| A call with no ID, or a first attempt that is held up on its way to a node, acts on whoever has the name when it arrives. | It is, byte for byte, a new call for that tenant. |
| Under a doubtful ID, a retried `CreateTenant` gets 503. | It is the retry, or a cloned process wants the same name for another customer. |
