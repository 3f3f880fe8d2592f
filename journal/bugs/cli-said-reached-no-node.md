# `remove` said "reached no node" of a delete that it had made

**Fixed.**

**Found by** an independent test of the command line. A proxy lost the answer, and then stayed down.

**Cause.** `BlockingClient` reported only its last attempt.

**Fix.** It remembers whether any attempt may have taken effect, in `insist` and in the repeats of `call`, and the message says so.

**Test.** `BlockingClientTest`.

**Cost.** None.
