# Readable messages behind unreadable ones were not reached

**Fixed,** for as many as one receive can pass in 4 s.

**Found by** an independent test of encryption. A worker that waited 1 s after each error did not reach 5 readable messages behind 200 unreadable ones.

**Cause.** A receive that could show nothing failed at once. Its messages were back after 5 s, so that worker only ever met the first fifty.

**Fix.** The receive hands them back and asks again, until it has a readable message, the queue has no more, or 4 s are over. It then gives the error as before.
That needs a decryption before the answer is written, so a node does it only after it has met an unreadable message. The first receive still fails.

**Rejected.** Hiding them for longer each time. That has no bound, but often only one node lacks the key, and workers on the others would wait.

**Cost.** Two writes for each batch that is passed. For up to a minute afterwards, that node decrypts received messages twice.

**Test.** `EncryptedQueueTest.aWorkerThatWasToldOfUnreadableMessagesGetsThoseBehindThemNext` failed before.
