# A leaked key outlived its rotation where one clock was wrong

**Fixed.**

**Found by** a tester (a model). The node that took `key rotate --grace-seconds 0` was 10 minutes ahead. The command exited with 0, and 20 s later the old key worked on the other two nodes. So did an admin key.

**Cause.** The key's end was stored as a time of day, and each node compared that with its own clock. The row stayed until its tenant next got a key, so a clock that went back could revive it weeks later.

**Fix.** With no grace the row is removed, and no clock is read. With a grace the catalog's leader removes it within a second of its end, by the date that most nodes have, and only while it is sure of that date. This replaces three places that dropped expired keys as they added one.
A repeat from a key's last second gets 503. For a removed key that second is the earlier of its expiry and its removal, or each expiry would have given 503 for a second after it had given 403.

**Not built:** a countdown, as for a tenant's removal. It needs a new table, and errs late, which for a key is the wrong side. So if most clocks jump ahead, keys in their grace now end for good, where they used to come back.

**Tests.** `EndedKeysTest` demands that the rows go, with and without a grace, and failed before.
