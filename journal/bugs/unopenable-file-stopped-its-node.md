# One file that could not be opened stopped its node at every start

**Fixed.** It cost a node, and no data. The fix first [caused a loss](unopenable-files-counted-as-lost.md).

**Found by** a review of the design, and shown on three real nodes. A link to itself stood in for a cold file with a bad inode or a wrong owner. Deleting the file brought the node back, but nothing said so.

**Cause.** A missing file and a failed read were damage. A failed `open` was neither, so it was thrown: by `ColdFiles` at a start, and by `SegmentReader` on a reader's thread.

**Fix.** `SegmentReader` takes it as a failed read, and `Segments.size` as an empty file. The same mistake was in three more places.

| The file | Now |
|---|---|
| Holds bodies | It is damaged. Its bodies count as missing, and come from peers. If the error passes, as a lack of file descriptors does, the repair finds its own copies first. |
| Is the end of the log | The start tries again, and gives it up only once [peers agree](failed-reads-and-syncs.md). |
| Is a spare | It is deleted. |
| Is dead | It is deleted without being shrunk first, or left if even that fails. No test has a failing delete. |

**Left as it is.** An identity file or a page database that cannot be opened still stops the start, with its name. That is most likely a wrong owner of the whole directory, which no repair would mend.

**Tests.** `UnopenableFileTest`, whose six cases failed without the fix.

**Cost.** One more `open` for each segment that becomes a spare, and for each step in which a file is shrunk. Both are off the loops.
