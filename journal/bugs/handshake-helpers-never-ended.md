# A rehearsal left its threads for handshakes behind

**Fixed.** No release had it.

**Found by** `RehearsalTest.messagesFlowAfterTheCrashAndTheReturnAndNothingIsLeft`, which waited in vain for them.

**Cause.** [The pool for key exchanges](../hiccups-and-handshakes.md) kept its threads for good, and each scratch node of a warm-up has one.

**Fix.** They end after 5 s without work.

**Cost.** The first handshake after such a pause starts a thread.
