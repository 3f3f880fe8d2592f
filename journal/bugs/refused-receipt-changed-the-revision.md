# A refused receipt changed its message's revision

**Fixed,** once the upgrade is finalized. Nothing was lost.

**Found by** an independent check of clients' records against the promises. 0.3.0 has it.

**How it showed.** A FIFO message's timeout passed, and an operator read it by its ID. Its worker's delete was then refused. The operator's `DeleteMessageById` got `MessageChanged`, though nothing was received or changed. That breaks `REFUSAL_DID_NOTHING`.

**Cause.** A refusal that rests on the time writes the record again, so that an earlier attempt cannot win afterwards. Clients saw the record's own revision. A change beyond 12 hours did the same, in any queue.

| Option | Verdict |
|---|---|
| Refuse without a write | An attempt that was made in time could commit after the refusal. |
| Show the claim as the revision | A worker that renews a timed-out lease keeps its claim, so a removal could take a message that it had held since the read. |
| **The refusal's write carries the revision of the last real change** | Chosen. Reads and removals go by that, and the swap still by the record's own. Every other write drops it. |

**Cost.** One more number in such a record, behind version 8.

**Tests.** In `RemovalTest`, `refusedUsesOfAReceiptLeaveTheRevision` failed before, and `aRefusalHidesNoChangeBeforeOrAfterIt` guards the other side. `LeaseFormsTest` shows that version 7 gets the old form. The first story now passes on a real node.
