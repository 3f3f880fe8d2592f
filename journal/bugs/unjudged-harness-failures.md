# Two failures of the fault harness that nobody had judged

**Not bugs of the product,** as far as these runs show.

## `suspended-leader`

It failed with 4,096 open files, and the harness's retries were then [changed](../tests-changed-after-failing.md#a-seventh-review) without a look at that run's history.
We undid the change, and ran seed 303977 at full size under that limit. It failed again: eight jobs "waited 90 s in vain", and 335,579 calls were held back by the limit.

In the history, the two awake nodes answered all 649,247 calls but receives from 6 s after the suspension to its end, the slowest in 976 ms. Every unknown outcome was the suspended node's, and the checker found no violation.
So the retries had waited in the harness's own line for that node. The change stands.

## `hostile-clients`

Its one failure in 72 runs was of [a build between two fixes](../sharing-open-files.md), and was never traced. That build is gone.
We ran the small scenario 72 times on 0.2.0, beside other work that kept a 32-core machine overloaded. All passed.
