# Delays or leases that ended together stalled other tenants

**Fixed.**

**Found by** an independent tester of the core, from an earlier tester's lead. 20 million delays aimed at one second held another tenant's sends for over 7 s.

**Cause.** `TimedSet.removeDue` took all that was due in one turn, with a look-up for each message. Leases lapse through the same code.

**Fix.** A shard takes 512 blocks of 32 messages, and then lets the loop go on. Each queue has 8 blocks besides, so a small one never waits for a large one. The sweeper goes on with the rest.
A receive takes what has become visible so far. An answer that must be exact, such as a count or an empty receive, waits until its queue has caught up.

**Test.** Both tests of `MassDeadlinesTest` fail without the limit. With 12 million delays, the tester's script now shows 0.1 s.

**Cost.** The queue itself takes longer to catch up, and its counts and listings wait meanwhile. After many millions they can get 503.

**What is left.** A floor raise still walks every lease and FIFO group of its queue in one turn. The tenant's memory share bounds those.
