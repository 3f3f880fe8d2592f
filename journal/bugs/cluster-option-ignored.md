# `--cluster` was ignored, and another cluster's queue purged

**Fixed.**

**Found by** an independent test of clients. With a tenant's variables in the shell, `tideq --cluster OTHER queue purge jobs --yes` purged the queue at `TIDEQ_ENDPOINT`, and exited with 0. 0.3.0 did too.

**Cause.** `TenantSession` and `tideq env` preferred the variable, and could not tell the option from its default.

**Fix.** The option beats `TIDEQ_ENDPOINT` and `TIDEQ_CA_FILE`. The environment's key still holds, so another cluster refuses it. To drop the key too would be the same bug again: within one cluster, the file's tenant would lose its queue of that name.
`dev` and `init` ignored the option as well, and used `.tideq`. They now refuse it. `node`, `format`, `adopt` and `inspect` still take it without effect, since they act only on a directory that must be named.

**Test.** `CommandLineTest.theClusterOptionIsObeyedOrRefused`.

## The other way round

Operators' commands ignored `TIDEQ_ENDPOINT`, and acted on the cluster file's cluster. To obey the variable would send calls under the admin key to whatever a shell happened to name. To refuse whenever it is set would stop an operator who also has a tenant's variables for the same cluster.
So they go on if it is one of the file's nodes, or `publicUrl`, and otherwise refuse. An alias is refused too, until `--cluster` is given.

**Test.** `CommandLineTest.anOperatorsCommandIsRefusedIfTheEndpointAndTheClusterFileDisagree`.
