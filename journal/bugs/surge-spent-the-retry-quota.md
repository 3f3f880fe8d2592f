# Turning back a surge of dials made an SDK's calls fail for good

**Fixed,** before any release had it.

**Found by** an independent test with stock SDKs. A new JavaScript client sent 50 messages at once while its node stood still for 0.7 s and others dialled. In six runs of six, 5 to 15 sends failed with `ECONNRESET` and were not retried. `641eee0c` served them all.

**Cause.** The node closed all but one of the client's waiting connections, and counted on a retry for each. The SDK allows a client only 35 retries at a time.

**Fix.** The mechanism is gone: a connection is closed only after it has waited 4 s. [Its entry](../turning-back-a-surge.md#why-it-was-taken-out) has the figures and the narrower rules that were weighed.

**Cost.** A client that dials is stalled for about 4.7 s after such a stop, as it was before, and not for 2.1.

**Test.** `NewcomersTest.nobodyIsTurnedAwayWhoCanBeServedInTime`.
