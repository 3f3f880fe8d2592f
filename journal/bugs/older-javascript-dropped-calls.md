# The manual's HTTP/2 advice failed stored sends with older JavaScript SDKs

**Fixed,** in the manual. The fault is the SDK's.

**Found by** two testers (models). With `NodeHttp2Handler`, each graceful stop of a node failed sends that were stored, and the SDK did not retry them. It also opened a connection for every second call.

**Cause.** `@smithy/node-http-handler` destroyed its session at a GOAWAY, with the calls under way. The manual recommended it with no release. A node cannot stop gracefully without that frame.

**Fix.** The manual names 4.6.1.

| Handler | Stored sends that failed, in three stops | Connections for 100 calls |
|---|---|---|
| 4.5.1 | 42, 42 and 28 | 50 |
| 4.6.1 | 0 | 1 |

**Test.** None in the project, which installs only a current SDK. `Http2Test` runs that.
