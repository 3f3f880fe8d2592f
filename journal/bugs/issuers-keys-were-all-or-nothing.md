# Valid tokens were refused, and an issuer's withdrawn keys stayed trusted

**Fixed,** but for a node that restarts while the issuer is down.

**Found by** three testers (models).

| What they saw | Cause |
|---|---|
| One key with an unknown curve or odd `key_ops` gave every token `IDPCommunicationError`. A node that had the earlier set went on trusting withdrawn keys. | Nimbus parses a set whole or not at all, and we took that for an outage. |
| After its clock had been an hour ahead for 3 s, a node refused the issuer's next key. | Nimbus's cache and limiter go by the time of day. |
| With the issuer down, a token of its new key got the final `InvalidIdentityToken`. | The cache handed back the old set, and hid the failure. |
| A token with `x5t#S256` in its header was refused. | Nimbus's selector demands that the key lists it too. |

**Fix.** All four lay in how the library's layers combine, so `IssuerKeys` replaces them, and Nimbus only parses a key and checks a signature. Keys are read one by one, and any set that has a list replaces the last. Ages are monotonic. A token that no key has signed is called false only if the latest fetch succeeded. The times are as before: fresh for 5 minutes, at most two fetches in 10 s, and a day in an outage.

**Cost.** While an issuer is down, a forged token gets `IDPCommunicationError` too, since it may be of a new key.

**What stays.** The keys are only in memory. Keeping them needs a stored form that is authenticated, since whoever writes it can sign in as any role, and an age that outlasts a restart. That was not tried. `IssuersTest.knownKeysOutlastARestart` is expected to fail.

**Tests.** In `IssuersTest`, `anOddKeyIsSkipped...` (four of five cases), `aThumbprint...`, `aNewKeyThatCannotBeFetched...` and `keysAgeByTheMonotonicClock` failed before.
