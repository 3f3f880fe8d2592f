# Whose address is audited

**Decision.** A node believes `X-Forwarded-For` only from an address in `trustedProxies`, and the shipped HAProxy replaces that header.

**The problem.** In a trial, a purge from 127.0.9.9 through the shipped HAProxy left only the balancer's address in the audit log. A header that the client had written itself was logged unchanged.

| Option | Why not, or at what cost |
|---|---|
| Only mend HAProxy's file | A client that can reach a node still writes what it likes. |
| Trust the header when `publicUrl` is set | The same: that setting does not close the nodes' ports. |
| The PROXY protocol | It names one client for a connection, and the balancer shares its connections among clients. |
| A secret header, or a client certificate for the balancer | One more secret to hand out and rotate. |
| **A list of addresses** | One setting. Without it the log has only `from`, which is never false. |

The header is read from its end, for as long as each entry's writer is trusted, so a balancer that appends works too. It is parsed only for audited calls. The balancer's extra header on every call was not timed.

**Tests.** `HaproxyTest.theAuditLogHasTheClientsAddressAndNeverTheOneThatItClaims` and `TrustedProxiesTest`. The first also calls by a name that the nodes' certificates lack, which got 503 from HAProxy 3.3 on, until the file turned `sni-auto` off. Give it `-Dhaproxy=PATH` for a newer release than Debian's.
