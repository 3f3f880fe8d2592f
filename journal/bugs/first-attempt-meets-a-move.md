# A change of visibility that meets its message's move to a dead-letter queue gets 503

**Open.** No fix was tried.

**Found by** a tester (a model), on unchanged processes of 0.4.0.

**How it shows.** 35 of 40 such first attempts were told that an earlier attempt may have taken effect.

**Cause.** `Receipts` fails the call as unknown while the move lasts, so that the router repeats it. `Outcomes.reply` then doubts the repeat's refusal.

**A fix to try.** Let the call wait in the engine, or add an answer that says that nothing was written.

**Test.** `DeadLetterLinkTest.aFirstAttemptThatMeetsAMoveIsRefusedPlainly`, expected to fail.
