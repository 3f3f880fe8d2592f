# A shard answered a node that was no member

**Fixed.**

**Found by** an independent test of the operator's tools. A node that had joined a copy of a cluster reached the original, and received and deleted its message. A node that joined after a cold copy was taken can do the same once that copy is restored.

**Cause.** A link needs only the secret and the same founders, and shards never asked who called.

**Fix.** A shard tells a caller that its copy of the catalog does not list to try again. A real newcomer is listed within moments. A stranger's calls end in 503.

**Not taken.** Refusing the link: a node that is wiped or behind needs links with unlisted nodes to learn the catalog. So a stranger can still read that, and report itself ready.

**Cost.** One look-up in a set for each call.

**Test.** `StrangerTest`.
