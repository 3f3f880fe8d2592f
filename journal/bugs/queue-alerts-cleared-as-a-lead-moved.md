# A queue's alerts cleared whenever its lead moved

**Fixed.**

**Found by** a tester (a model), on unchanged processes of 0.4.0.

**How it showed.** `TideqDeadLetters` cleared as its shard moved, and was pending for five minutes more. `TideqMessagesNearRetention` had the same rule.

**Cause.** The old leader's series ends before the new one is scraped, and the gap restarts `for`.

**Fix.** Both take the highest value of two minutes. So they clear two minutes later, and three minutes of trouble now fire them. `keep_firing_for` would not load in a Prometheus before 2.42.

**Test.** `PrometheusTest`, with a story in `alert-stories.yaml`. Its first form passed on the old rules too, since its gap came after the time at which the stories are judged.
