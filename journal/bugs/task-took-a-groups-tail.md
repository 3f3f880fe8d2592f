# A FIFO move task took hidden messages behind its own

**Fixed,** for tasks that begin on version 8.

**Found by** seed 242 of `QueueModelTest`. A message was in flight as a task began, behind a visible one of its group. It was released, and moved too.

**Cause.** A task takes a hidden message that stands ahead of one of its own, to keep the group's order. But the pick asked only whether a group had any of the task's messages, and then took all that were free.

**Fix.** A pick stops at the last member of a group that it wants.

**Test.** `RedriveScopeTest.whatWasHiddenBehindTheLastVisibleMessageOfItsFifoGroupStays`, which failed before.
