# A relayed poll claimed for a dead gateway

**Fixed.** It hid messages for one timeout, and lost none.

**Found by** reading, and then shown in simulation. It was not shown on real processes.

**Cause.** A leader ends a gateway's polls when their link is lost. With a gateway that calls through a relay it has no link. Nor did it end the polls whose relay had died.

**Fix.** A relay that loses a caller's link tells the replicas that it had passed calls to. A leader ends the polls of a lost relay too. A live gateway asks again, as after any lost link.

**Rejected.** Ending relayed polls when the leader's own link to the gateway is lost. That is reported at every refused dial, and across a silent cut never.

**Tests.** Two cases of `RelayedPollTest` failed before. The third has a live gateway.

**Cost.** One more peer message, in protocol 7.
