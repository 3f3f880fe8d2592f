# Hiccups and handshakes

**Decision.** Waiting connections keep their order for 1.5 s, not 0.5. While a node's loops are under 80% busy, threads of a low priority do the key exchanges. A thread whose calls wait elsewhere naps, where it spun for its background share.

**The problem.** Clients dial for each call that waits. After a stop of 0.15 s their handshakes waited on the fullest thread, newest first, so the first to dial waited for the whole crowd: 1.6 to 4.2 s.
