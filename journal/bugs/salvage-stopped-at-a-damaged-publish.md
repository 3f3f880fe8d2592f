# One damaged body keeps a topic's later messages out of a salvage

**Open**, but for the copy of a lone node. The salvage is reported as incomplete, and the copy is unchanged.

**Found by** a tester (a model), who flipped one bit in one of 200 publishes that waited in a topic. `salvage` wrote 47 or 48, and so does 0.4.0.

**Cause.** A topic [stops at a body that it cannot read](topic-gave-up-by-a-timer.md), and `salvage` gets its messages only by waiting for their delivery.

**Attempt.** When a topic stalls, `Harvest` deletes the sandbox's lost messages, and reports how many. That works for a lone node. For a copy from three nodes the tester's script still got 48. The likely reason, which was not traced, is that the sandbox lists replicas that never answer, so that no body counts as lost.

**Tests.** `LostBodyTest` has both cases, and the second is a `@KnownBug`.
