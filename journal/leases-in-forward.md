# Leases in `tideq forward`

**Decision.** Each message's lease is a state that every answer changes (`Lease`). A batch's calls go out in rounds, and a late round is not waited for (`Leases`). All renewals of a batch are attempts at one call, so that the nodes guard a handler's own timeout.

**The problem.** Testers (models) found six faults in 160 lines, and all had one shape: the command made a call and did not read its answer, or waited for it for too long. See the bugs on [hung nodes](bugs/forward-waited-for-a-hung-node.md), [quotas](bugs/quota-starved-deletes.md), [purges](bugs/forward-posted-purged-jobs.md), [early retries](bugs/forward-retried-too-early.md) and [size](bugs/forward-event-too-large.md).

## Renewals

| Option | Verdict |
|---|---|
| Refuse leases under 30 s | It breaks commands that work, and the default still doubled a job after a cut of 38 s. |
| A short timeout, one attempt at a time | A node holds a call through a failover, and a cluster that is slower than the timeout would never renew anything. |
| A new attempt beside the old, on the next node | Chosen. It begins after 3 s, or a sixth of the lease if that is less. An attempt lasts 17 s, so a batch has at most six open with the defaults. |

The lease is 90 s, renewed each 15. So at least 75 s are left when a cut begins, and the next attempt comes at most 3 s after it heals.

## A handler's own timeout

Lambda never touches a failed message. We must, since our lease is not the queue's timeout. So we have to know whether the handler has.

| Option | Verdict |
|---|---|
| Receive with the queue's timeout, and leave failed messages alone | A dead command's batch would stay hidden for that long, and a timeout of 2 s could not be renewed safely. |
| Read the time that is left before each change | The first plan. But `GetMessage` does not give it: only `ListMessages` does, which cannot seek. It would also fetch each body again, be throttled with the receives, and race the handler. |
| A conditional change as a new member of the API | A new form on the wire, which a cluster on 0.4.0 refuses. |
| The rules that already guard against late attempts | Chosen. A record keeps the stamps of its last changes. A higher attempt at a known call may not shorten what another call has set, and the same attempt again is refused if any change came since. The first is a renewal that spares a back-off, and the second a compare-and-swap. Nodes need no change. |

What that costs:

- One more call for each batch, three in place of two: the record must have our stamp before the handler has the receipt. That call is also the proof that the lease holds. A failed batch takes one more.
- Those refusals are 503s that differ only in their words, which `Answers` matches. `ForwardTest` fails if they change.
- A timeout shorter than the lease is lengthened if a renewal falls due before it ends, while the handler still works. The batch stays hidden, and that back-off is lost.
- Attempts are counted to 127, which takes half an hour with the defaults. Then a new call begins, which shortens a timeout that the handler has set by then to one lease. We first stayed at 127, which [ended the renewals](bugs/forward-stopped-renewing.md).

## Deletes

A delete is tried until it is answered. Meanwhile a receive could bring the same message back.

| Option | Verdict |
|---|---|
| No worker receives while a delete is late | The first design. One dead part of a wide queue [stopped the whole command](bugs/forward-stopped-beside-a-dead-part.md). It stays for deletes that a quota refuses, where more batches would only compete with them. |
| Release the batch's waiting messages, and go on | Not built: it uses up their receives, so an outage would make dead letters. |
| Put the batch aside, and remember its finished jobs | Chosen. One that comes back is deleted, and not posted. |

## Left open

- **Renewals that alone exceed a quota of requests.** A tester ran 80 workers with leases of 3 s, so 160 renewals a second, under a quota of 20. Leases lapsed, and four runs repeated 12, 0, 16 and 24 jobs. A command now spares the jobs that it has finished itself, but another command can still get them: in one run each, one command repeated none and two repeated 8. Lengthening the lease under throttling might end it, and was not tried.
- **A handler's timeout that ends before the next renewal** shows its message while the handler works, as in Lambda. The command is not told of the change, so only renewing without pause could prevent that. The manual says so.

## Under faults

`bin/faults forward` has two commands work a FIFO queue of 10,000 jobs, some of two minutes. Each round hangs a node for 30 s, cuts a command off for 45 s, and sets three tight quotas for 100 s. One run each, with seed 1:

| Build | Rounds | Verdict |
|---|---|---|
| 0.4.0 | 2 | 170 deliveries too many |
| This design | 4, in 750 s | None |

## Speed

Messages of 4 KB a second, to a Python handler that does nothing. Both commands used the same three nodes, alternately, on four cores of a busy shared machine.

| Workers | 0.4.0 | This design |
|---|---|---|
| 1 | 865, 877, 1,036 | 523, 584, 787 |
| 8 | 434, 442, 450 | 427, 418, 435 |

One worker loses a third, for the renewal before each post. Eight were slower than one in both builds, probably because of that handler, so their row shows little.
