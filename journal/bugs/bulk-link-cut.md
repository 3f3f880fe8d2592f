# A one-way cut of only the bulk link failed all calls between two ready nodes

**Fixed.**

**Found by** an independent tester of consensus, by chance, with one firewall rule. For as long as it stood, each of two nodes answered 503 for the shards that the other led. Cutting both directions cured it.

**Cause.** Two mistakes. The node with the lower ID refused the peer's working connection while its own dial was merely pending, and was never offered it again.
And probes took the urgent link, which lived, so the leader seemed within reach and no relay began.

**Fix.** A connection is refused only for one that is open, and is offered again whenever the link has none. A probe or beacon takes the bulk link until that is open: it then either opens it, or goes unanswered as the calls do.
The same mistake was in the choice among threads, which fell back only on the first thread's link. Any open one now serves.

**Tests.** In `MeshTest`: `aNodeWhoseDiallingIsNeverAnsweredUsesThePeersConnection`, `aProbeDoesNotPassWhereACallCannot` and `answersTakeAnyOpenLinkWhileTheirOwnCannotBeDialled`. All failed before. The simulator has no links, so it cannot show this.

**Cost.** A router opens a bulk link to each replica that it probes, and not only to the leader. An unused one closes after a minute.
