# The remedy for a leaked key left the keys that its thief had made

**Fixed,** but for the cases at the end.

**Found by** a tester (a model), who followed the manual. A tenant's first key has `manage`, so it can make another through IAM. After `tideq key rotate KEY --grace-seconds 0` that one still worked, with every right and no expiry.

**Cause.** Each key recorded its maker, but only to be shown.

**Fix.** A rotation with no grace, and a revocation, [if asked to](old-command-ended-made-keys.md), remove the key's whole `Lineage` in the same write, and answer with `endedKeys`. A key that makes another rewrites its own row, so a creation that races conflicts. A plain rotation spares them, and so does a tenant's own `DeleteAccessKey`: IAM's way to rotate is to make a key with the old one, and delete that.

**Following the recorded maker is not enough.** A thief makes B with A, C with B, and deletes B. Or he deletes A itself.

| Option | Why not |
|---|---|
| Hand a removed key's children to its maker | If the thief deletes the leaked key, nothing names it any more, and `key revoke` would confirm a key that has gone. |
| Keep rows for removed makers | A new form, and a thief can make the chain as long as he likes. |
| Name every ancestor | A tenant that rotates daily grows its row for ever. |
| **Name all that exist, the last 8 that have gone, and the first** | Chosen. They go into the text `madeBy`, which 0.4.0 only shows, so it works before finalizing. |

A key that has gone can be revoked all the same: its tenant is found by a search of all keys.

**Cost.** `key revoke` was documented to leave made keys. A script that retires a tenant's first key, after the tenant has made its own, now needs `--keep-made-keys`. We chose that, since an operator with a leak is as likely to revoke as to rotate. A row names at most 18 IDs. An attempt that follows a lost answer lists no keys, as they have gone.

**What stays.** A leaked key that its tenant had made, that the thief has deleted, and that has eight deleted keys after it, is no longer named, and the command [says so](revocation-said-done-beside-a-thief.md). Revoking the operator's key that began the line ends them all. And a link that release 0.4.0 deleted cannot be followed. `tideq key list` shows the survivors of both.

**Tests.** `EndedKeysTest`, in simulated clusters with real gateways, hides keys behind twelve deleted ones. All its cases failed before. `OwnKeysTest.aRevocationListsTheKeysThatWentWithIt` has the command.
