# The time of the test suite

**Decision.** `bin/test` compiles once, and then tests modules side by side, one for every eight cores.

`bin/test` had reached 14 min 15 s on 32 idle cores, against an aim of under 15. Its log, with a time on each line, showed where that goes.
Both runs below had 20 cores of a machine that other work kept at a load of 45 to 80. So they are slow, and only roughly comparable.

| Part | Before | After |
|---|--:|--:|
| Formatting, lint and build | 1 min 50 s | 1 min 56 s |
| `harness` | 8 min 53 s | 11 min 23 s, beside `acceptance` |
| `acceptance` | 11 min 13 s | 10 min 37 s |
| All other modules | 7 min 40 s | 5 min 43 s, two at a time |
| **In all** | **29 min 39 s**, 1,967 tests | **15 min 54 s**, 2,077 tests |

**Everything was compiled and linted twice.** The first Maven run builds against the modules' jars and the second against their `classes`
folders, which the compiler plugin takes for a changed dependency. Tests now run with `-Dcompiled`, which skips compilation.

**Modules ran one after another**, although the two long ones mostly wait: for leases, elections and processes that start.

| Option | Why not, or why |
|---|---|
| `mvn -T` | A module waits for the tests of those that it uses, so `acceptance` would still start after the whole chain from `storage` to `server`. Not built. |
| Install the jars, and test each module alone | Writes to the user's own repository, where two checkouts would mix. Not built. |
| **A Maven run for each module, under `xargs -P`** | Chosen. With compilation off, the runs share no file that any of them writes. |

There is one lane for every eight cores and 16 GB, and as many classes of `acceptance` run at once. A smaller machine has one lane, and runs
one test at a time as before. That matters, because these tests give real processes real deadlines.

The floor is `OpenTofuTest`, whose provider waits five minutes by itself. It starts among the first.
