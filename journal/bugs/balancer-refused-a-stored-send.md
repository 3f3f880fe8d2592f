# The balancer refused a stored send with a 408

**Fixed.**

**Found by** a tester (a model). A send was stored and its answer lost, and its retry stalled for 11 s on the way. HAProxy answered 408 itself, which boto3 takes as final, and which the manual says did nothing. `tideq forward` exited over the same.

**Cause.** A node turns its own timeout of a retry into 503, but this request never reached one. The same held for the 400 that HAProxy gives a request that is cut off: 2.6.12 and 3.5.0 both sent it when a link closed only the client's direction.

**Fix.** The shipped file has HAProxy close the connection in both cases, which SDKs retry. A 503 would need a second file to install. Our own client retries a 408. HAProxy's other 4xx, for `/metrics` and for a head that is too long, meet every attempt alike.

**Test.** `HaproxyTest.oddRequestsKeepOffTheSharedConnectionAndAnUnfinishedOneGetsNo4xx`, and `WorkerTest.aPassingRefusalEndsNothing`.

**Cost.** A request that is not HTTP gets a closed connection from the balancer, and no 400.
