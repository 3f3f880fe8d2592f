# Telling purges apart, and which was the last

**Decision.** A purge's notes share a number that no other purge has. Cuts and sequence numbers give the order, and a clock only names a purge. Each list of purges is named by the next, and whatever may hide a later purge is a *gap*, across which nothing is restored unless its time is given.

## The problem

`restore-queue --before-purge` exited with 0 and gave the wrong messages in seven ways: see [the bug](bugs/purge-search-trusted-clocks-and-silence.md). It matched and ordered notes by their leaders' clocks, and took silence for "no purge".

The options below were weighed by argument. Only the chosen ones were built.

## One number for all parts

| Option | Against |
|---|---|
| The first part counts its purges, and passes the count on | A new form of the call, of its reply and of the note. A retry must get its first count again, so the stream's marks would have to keep it. |
| Every empty part leaves a note | Tests that purge empty queues would fill the 512 notes of a shard. It does not match the parts either. |
| **Use what the parts share already** | It tells purges apart, and does not order them. |

The second look at `WideCalls` showed the number to be there. A purge with no ID has one hash for all its like, but the first part admits one *request*, and the other parts get a key with that request's tag mixed in. The note had kept only the half of the key that lacks it. It now has both, and is even, where the old form is odd. So no form changes.
It still waits for version 10: a node of 0.4.0 would take two forms for two purges, and give a part for the whole.

Order needs no counter. A later cut lists a later purge. Within one cut, two purges that met the same part are ordered by its sequence numbers, a deletion is last, and a queue that is created again has later subjects. Where none of that orders two purges, the search is refused, with both times.

## Two purges at once

A tester then had two clients purge one wide queue at the same moment. Each took the parts that it reached first, and the search gave one's share. Their notes look just like those of two purges in a row that each found some parts empty.

| Option | Against |
|---|---|
| Refuse | The tenant would have to restore twice, after a plain double click. |
| Join purges that lie within some seconds | Two in a row would be joined too, and the first one's messages would come back unasked. |
| **A purge that finds a part empty leaves a note, if another's is still there** | One more commit in such a purge. These notes stop at a quarter of a shard's room. |

Two purges are joined if their ranges overlap, or if each was first in some part. The tester's script then gave 200 of 200 for all 30 queues.

## Missing lists

| Option | Against |
|---|---|
| The notes, or a flag, in each manifest | A search that finds nothing reads all 8,640 manifests of a day. |
| **The newest manifest names the latest list, and each list the one before** | Two fields, which 0.4.0 does not read |

The folder is still listed, for the cuts of 0.4.0, which have no links.

## Waiting for the purge's cut

The reader waited for a cut that was later than the asking node's clock. It now notes the newest cut in the store, and waits for the second after that, since the first may have begun before the call. The mean wait grows from half an interval to one and a half. The token keeps its eight bytes, and to a node of 0.4.0 it is a time that never comes.

## A tenant's life

The plan was to put the tenant's creation revision into the note, which shards do not know. But a subject holds the revision that made it, so a subject from after the tenant's creation is that tenant's. The first version compared the whole subject, whose high bits count a wide queue's parts, and would have let every second part through. Reading `QueueEntry.at` caught that, and the test has such a subject.
A tenant that `catalog restore` has brought back has a new revision, and must still get its messages. It is known by its keys.

## Left

- Before finalizing, notes go together by their clocks. Where that leaves two readings, the search is refused.
- A search reads the lists of 36 minutes before the purge, where it read one minute's: a retry may finish a purge so late. That was not timed against S3.
- Two purges at once are not joined if one is held up for longer than a cut, or if sends between them leave no part in which the later was first. The later one's share is then restored, and `--until` gives the other's.
- Messages on their way to a dead-letter queue [are not restored](undoing-a-purge.md#left).

## A tenant that was brought back

A tester (a model) found that knowing it by its keys refused it twice, where 0.4.0 did not.

- **Its removal's own deletion** was denied. A removal drops the keys before the queues, and starts a cut, so neither of the two cuts beside the deletion had the tenant. Up to 16 earlier cuts are now asked, but only for that very queue, by its ID: a namesake may have come between. `RestoreQueueTest.aTenantThatIsBroughtBackGetsWhatItsRemovalTook` shows it.
- **Open:** after a rotation the cut and the catalog's backup share no key. `catalog restore` would have to keep the former creation's revision, which its file lacks. The fix stays, since a refusal is better than a stranger's reading.
