# A key that had been used showed "never"

**Fixed,** but for a node that is killed before it has written the use.

**Found by** a tester (a model). A nightly job used its key once, and then its node was stopped, or the catalog had no majority. 17 minutes later the key was still listed as unused.

**Cause.** `LastUses` gathered for a second, and dropped a write that failed, on the guess that a key in use is soon noted again. Nothing wrote it at a stop.

**Fix.** A use is kept until the catalog has it, and a planned stop writes it first. One that has waited replaces no later one. By reading, a clock that had been ahead also stopped a loop from noting a key, and no longer does.

**Cost.** A node that stops with an unwritten use while the catalog has no majority waits briefly for it, and then loses it.

**What stays.** A kill loses what has not been written, which with a sound catalog is the last second's. To be exact, a key's first call in 15 minutes would have to wait for a write to the catalog or the node's disk. That was not tried. `LastUsesTest.aUseOutlastsAKill` is expected to fail.

**Tests.** `LastUsesTest`, of which `aUseOnANodeThatIsCutOff...` failed before.
