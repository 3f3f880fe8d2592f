# A console without sessions

**Decision.** The console is a static page that signs ordinary API calls in the browser. The server keeps no sessions, and has no second copy of the access rules.

Tenants must see only their own queues, and a console is the usual place for a second, weaker copy of that rule to grow. The options that
lost were reasoned about, not built.

| Option | Why not |
|---|---|
| A login endpoint, cookies and a JSON API for the page | Sessions that all nodes honour, CSRF defence, revocation, and every scope check a second time. |
| A front-end framework | A Node build inside the Maven build, for three views. |
| **Static modules that sign SigV4 with WebCrypto** | Chosen. The server's part is one class that serves files. |

The costs: a reload signs you out, since the secret is kept only in memory; the page needs `https` or `localhost`; and a search within names must list them all,
because `ListQueues` has only a prefix. A tenant signs in through `ListQueues`, which needs the catalog's majority. An operator does not.

Text stays text twice over: one function builds all elements from text nodes, and the policy allows no trusted types, so the browser would refuse a
later `innerHTML`. The test sends an `<img onerror>` body and a group ID with markup, and fails on any policy violation, any request
elsewhere, or the secret in any request.

## Figures of other nodes

The page could have fetched each node's `/metrics`. That needs CORS, a policy that lists every node, and a route from the browser to each,
which a load balancer denies. Instead each node adds 19 numbers to the report that `Status` already gathers over the peer links. The page takes
differences per node, so a restart makes no spike. There is no history before the page was opened: that is Grafana's job.

## At 60,000 queues

Only the 25 queues in view are listed and counted. With one tenant owning 60,000, on three nodes of a busy shared machine, timed through
Playwright until every count showed: Next took 76 to 104 ms (8 tries), and a search, then by prefix, 184 to 200 ms (4 tries), of which 150 are the wait for
more typing. The operator's page was tried with four nodes at most. It polls less often when `Status` is slow, and shows 200 shards at most.

## The same care in a terminal

XML's rules keep ESC out of bodies, but not U+009B, which some terminals take for the same thing, nor carriage returns or bidirectional overrides.
All that the CLI's commands print as tables or JSON passes one filter, which writes such characters as JSON escapes. So `--json` is safe to look at
and still decodes to the exact body. Two traps on the way: picocli reads an argument that starts with `@` as a file of arguments, which would
have sent a local file's words as a body; and under the C locale the JVM silently replaces non-ASCII characters in arguments, so `send` refuses
those and points to standard input.
