# A short poll seemed up to 20 s younger than it was

**Fixed.**

**Found by** reading. No wrong answer was shown.

**Cause.** A receive's wait does not count toward its age, but the longest wait was taken off, whatever it had asked for. So a short poll that was held up in a node could outlive a call's 15 s, or seem too young to have been meant for a deleted queue.

**Fix.** Only its own wait is taken off, from when it has a route.

**Test.** `StaleRouteTest.aReceiveThatIsRoutedAgainIsYoungerOnlyByTheWaitThatItAskedFor` failed before.

**Cost.** A receive that is held up for 14 s beyond its wait gets 503, like any other call.
