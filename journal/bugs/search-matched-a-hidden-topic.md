# A search matched the hidden name of a copy's topic

**Fixed.**

**Found by** an independent test of the core. In a queue with raw copies from the topic `invoices`, a search for `invoice` gave all of them.

**Cause.** A copy keeps its topic and subject in reserved attributes. Receives leave those out, and the search did not.

**Fix.** It tests them only in a notification, whose body shows them.

**Test.** `TopicsTest.aSearchMatchesTheTopicAndSubjectOnlyWhereACopyShowsThem` fails on 0.3.0. The case that first showed it passes.
