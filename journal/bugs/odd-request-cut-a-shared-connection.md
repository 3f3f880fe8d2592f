# Behind HAProxy, one odd request cut other tenants' calls

**Fixed.**

**Found by** a tester (a model). An unsigned request that posed as a send, with an `Upgrade`, 96 headers or a method of 200 letters, cut the calls on its shared connection. Their messages were stored, so clients with no ID stored them twice.

**Cause.** The shipped file chose the shared backend by the action's name alone. HAProxy 2.6 cannot encode the first two, and resets a stream that it never opened. It writes bad HPACK for the third. The node closed the connection for either, with all calls under way.

**Fix,** in two layers:

- Only a request that is shaped like an SDK's goes to the shared backend.
- A node ignores a reset of a stream that was never opened. After bytes that it cannot decode, it sends GOAWAY and reads no more, but answers the calls that it has begun. The rest have had no effect. That also covers a long head for which there is no memory, which a review had found.

The tester's rule, with no `Upgrade` header, would not have been enough. HAProxy's encoder shows two more triggers, and both cut calls: `Connection: upgrade` alone, and a scheme of 200 letters in a whole URL.

Sixty kinds of odd request, each sent up to 12 times beside 24 senders with no ID. One run each, of about 80,000 sends:

| Nodes | File | HAProxy | Kinds that cut calls | Attempts cut | Stored twice |
|---|---|---|---|---|---|
| 0.4.0 | 0.4.0 | 2.6.12 | 10 | 84 | 46 |
| 0.4.0 | 0.4.0 | 3.5.0 | 0 | 0 | 0 |
| Fixed | 0.4.0 | 2.6.12 | 3 | 24 | 0 |
| Fixed | Fixed | 2.6.12 | 0 | 0 | 0 |
| Fixed | Fixed | 3.5.0 | 0 | 0 | 0 |

3.5.0 was built from its source, and those requests came over HTTP/1.1.

**Tests.** `Http2Test.aResetOfAStreamThatWasNeverOpenedEndsNoOther` and `aHeadThatCannotBeDecodedLeavesNoCallInDoubt`, in the gateway. `HaproxyTest.oddRequestsKeepOffTheSharedConnectionAndAnUnfinishedOneGetsNo4xx`.

**Cost.** Four more conditions for each send in the balancer, which were not timed. A broken connection stays open until its calls are answered, and for 5 s at least.
