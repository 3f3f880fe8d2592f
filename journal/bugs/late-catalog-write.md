# A deletion that was given up ran 40 s later

**Fixed,** and [mended again](cut-off-deletion.md) for a catalog that loses its majority.

**Found by** an independent tester of the catalog. A machine was suspended with a `DeleteQueue` in its sockets. The client gave up, ten more sends were acknowledged, and on waking the queue went with them.

**Cause.** Only the sender judged a catalog write's age, before it sent it. Every write was like that: a shorter retention, a grant, `ResumeTenant`.

**Fix.** Each barrier and each write is answered with the catalog's term and log time. A write carries a deadline counted from the last such answer, and the leader judges it as it stamps the entry.
Log time stands still between two leaders, so a deadline holds only in its own term. The log's entries are unchanged.
A change of a tenant that finds nothing to do now writes all the same, or an abandoned `ResumeTenant` that is still in time could undo an acknowledged suspension.

**Test.** `LateCatalogWriteTest`. Four of its five cases failed with the checks taken out; the fifth is the control. Planted as `catalog-write-without-deadline`.

**Every kind of write, checked again.** One that is in the log can commit at any time, so we asked of each what it can then destroy.

| Write | If it commits late |
|---|---|
| A deletion, a shorter retention, a tenant's removal | The queues were held, and have taken nothing that it destroys. |
| A creation, a restore, a widening, other settings, tags, quotas | It adds or replaces a value. No message goes. |
| A grant, a key, a revocation, a suspension, or the end of one | It comes before every later call in the log, and a later call on the same thing writes over it. |
| A node's role | The same, now. A drain or undrain that found nothing to do wrote nothing, so an older one that was still on its way undid it: `norDoesAnUndrainUndoALaterDrain` failed. |
| An accepted loss, a step of a salvage or of a move | It starts or ends a copying of live messages, and fails if its entry has changed. |

Only the first and the fourth row were tested. The rest is from reading.

**Cost.** A write needs a barrier first if its node has heard none for 3 s, and after a change of leader. The peer protocol changed.
