# An issuer's withdrawn key got sessions while its keys were being fetched

**Fixed** before any release had it. It came with [our own cache of keys](issuers-keys-were-all-or-nothing.md).

**Found by** a tester (a model). Five minutes after a healthy issuer had withdrawn a key, three bursts of 20 tokens got 1, 10 and 4 sessions. One by one they got none, and so did the bursts on release 0.4.0.

**Cause.** The first token began a fetch. So that an issuer that hangs would not hold up the others, those were checked against the old keys, which on an idle node can be a day old.

**Fix.** They wait for that fetch, unless one has failed in the last 30 s. The tester proposed to wait unless the last fetch had failed, but on an idle node that failure can be hours old too.

**Cost.** When an issuer begins to hang, tokens wait until a fetch times out, and those beyond a tenant's 64 get 503. Within 30 s of a failed fetch, the old keys can still stand in for an issuer that is back.

**Test.** `IssuersTest.aWithdrawnKeyIsRefusedDuringAFetchToo`. Both cases failed before.
