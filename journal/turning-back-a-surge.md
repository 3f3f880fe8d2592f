# Turning back a surge of dials

**Decision.** Once a surge of dials has passed, a node closes the connections that still wait for a handshake, and SDKs retry their calls on connections that stand idle. The key exchange stays post-quantum.

**The problem.** A stop of 0.7 s stalled a client that dials for 5 s or more. [Shares, orders and threads](handshakes-off-the-loops.md) had not changed that.
