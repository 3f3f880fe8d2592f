# Once all founders were replaced, a new node died at its start

**Fixed.**

**Found by** an independent test of the core, under ordinary replacements.

**How it showed.** A joining node exited with `/ by zero`, and so did its restarts.

**Cause.** The catalog comes in pages, by revision. After the page with the founders' removals, and before those with the living nodes' latest entries, the node knows no member. `IsolationDetector` picked one by a remainder.

**Fix.** It picks none until it knows one. The other readers of the members were read, and divide by nothing.

**Test.** `ReplacedFoundersTest`, which also restarts the node in that state.
