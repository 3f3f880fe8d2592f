# `key revoke` succeeded, and left a thief who had replaced his key ten times

**Fixed** as a wrong answer: the command now fails. The operator still has to find the thief's key.

**Found by** a tester (a model). The leaked key was one that its tenant had made. The thief made a key and deleted its maker, ten times over. `key revoke` printed "Revoked", and exited with 0.

**Cause.** A key [names only eight makers that have gone](remedy-for-a-leak-left-made-keys.md), and the first. A node took "no key names it" for "no key was made with it".

| Option | Why not |
|---|---|
| Name the earliest too | The leaked key can be anywhere in a tenant's line. |
| Refuse to make a key whose line is full | A tenant that rotates as IAM advises would be stopped. |
| End every key whose line is cut | That ends honest keys for good. |
| **Say that keys may be left** | Chosen, and the only one built. |

**Fix.** Makers that exist are always named, so only a key that had already gone is in doubt. If any key then names eight that have gone, the answer has `mayHaveLeftKeys`, and the command exits with 1 and says what to do.

**Cost.** An ID does not tell its tenant, so any tenant's long line raises the doubt, also when a revocation is merely repeated. `--keep-made-keys` confirms one without it. Such a call reads all keys once more. That was not timed.

**What stays.** A link that release 0.4.0 deleted left no trace, so it raises no doubt. `EndedKeysTest.aLinkThatWasDeletedBeforeTheUpgradeHidesNothing` is expected to fail.

**Tests.** `EndedKeysTest.aRevocationEndsTheThiefsKeyOrSaysThatItMayNotHave`, and `OwnKeysTest.aRevocationFailsIfItCannotTraceWhatWasMadeWithTheKey` for the command. The first was seen to fail without the fix.
