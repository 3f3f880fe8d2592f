# A move task never ended while polls kept trying an unreadable message

**Fixed.** Nothing was lost, but the task barred the next.

**Found by** an independent tester of our fixes: beside two long polls it was `RUNNING` after 90 s, and without them `FAILED` after 16 s.

**Cause.** A receive sets an unreadable message aside for a second, and a waiting poll then takes it at once. The task never picked it, so it never learnt that it was unreadable, and waited for it.

**Fix.** A receive that cannot read one of a task's messages hands it to the task, which treats it like those that it could not read itself.

**Test.** `MovesTest.redriveEndsThoughPollsKeepTryingAnUnreadableMessage` fails without it.

**Cost.** Such a message stays out of workers' reach until the task's pass has ended, and not only for a second.
