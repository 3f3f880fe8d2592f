# Gateways in the simulator

**Decision:** seeds from 11,000,000 run the real gateway on every simulated node, and a ledger judges its HTTP answers.

The rules of retries, access and topics live in the gateway. Its own tests have a fake cluster, and the simulator's clients called the router. So no seeded test met those rules with a failover.

## Choices

- **A family of seeds, not a test on `TestCluster`.** It gets every fault, the sweep, the trace and the replay check for nothing. The simulator now depends on the gateway.
- **Bytes through an embedded channel, not calls of `Dispatcher`.** The dating of requests after a pause is in `Connections`.
- **The ledger sees lost answers too.** A success that the client never heard still binds the cluster.
- **Several queues are purged or deleted once each.** Queues are read only at the end, so a second purge would hide what the first did wrong.

## What failed

The first guess was that the gateway's random bytes, being of fixed length, could not change a seed's course. Of 300 seeds all passed the ledger, but 4 of the 12 that ran twice went differently.
Subscription IDs, the loops' IDs and salts came from the system. Which of them mattered was not traced.

Drawing them from `Loop.random` would have weakened them in production. So `Credentials.simulate` lends a seeded source to one thread for one task, and a real node keeps `SecureRandom`.
Request IDs are still the system's, and the trace leaves them out.

## What it catches

Each of these planted bugs failed all three seeds that it met. No bug of the product has been found yet.

| Bug | Check |
|---|---|
| `invocation-id-unread` | `gateway retries` |
| `denied-owner-cleared` | `gateway access` |
| `topic-ignores-a-deny` | `gateway topics` |

A change whose outcome is unknown counts as possible for ever, which blunts the later checks of that setting. [Simulation](../docs/internals/simulation.md#the-gateways) lists what these seeds leave out.
