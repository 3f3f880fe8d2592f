# A receive answered "empty" when it did not know

**Fixed.**

**Found by** a review of the manual, which called it a limit.

**How it showed.** One receive picks a message and reads its body from a slow disk. A second waits for a second, and answers empty. The first is abandoned. The message was visible throughout.
A wide queue's receive that had spent its second elsewhere did not wait at all, and a search through many blocked FIFO groups also ended as empty.

**Cause.** When `lease.Receive` ran out of time, "not settled" became "nothing there".

**Fix.** It hands the call back to the router, which asks again, and gives 503 after 10 s.

**Rejected.** Refusing whenever some visible message is reserved. In a busy queue one nearly always is, each for a few milliseconds, and a lost body is set aside for good.
`Deliveries` lists those that are reading or claiming, and only one that has outlasted much of the wait, or follows one that gave up, is a doubt.

**Cost.** A few pointer writes for each delivery. Beside a stalled read, a receive takes up to 10 s in place of one.

**Test.** `ColdReadRacesTest.receiveIsNotEmptyBecauseAnAbandonedOneHadPickedTheMessage` failed before, for a read of 2.5 s and for a hurried receive.
