# Two racing move tasks on a wide queue both started

**Fixed.**

**Found by** an independent tester of dead letters and redrives, by reading. 60 races on real nodes showed nothing. A simulated cluster that holds back one start's calls shows it every time.

**How it showed.** Both calls got a handle. One task ran, and the other was `COMPLETED` with nothing moved.

**Cause.** The first part decides between starts, and refused one only while its own share of a task was active. An empty first part completes at once, before the other parts have begun or ended.

**Fix.** A start names the newest task if it saw that ended on all its parts. For 30 s after a wide task began, the first part takes only a start that names it. By then every call that raced with it is past its deadline.

**Test.** `WideQueueTest.onlyOneOfTwoRacingStartsSucceedsThoughTheFirstPartIsEmpty` failed before, in both orders.

**Cost.** 8 bytes in a task's record (format 3). A start that reached only some parts refuses other starts for 30 s. Its own retry goes through.

**Later.** By the code, a start could still race once those 30 s had passed, or the wall clock had jumped by as much. Now the first part [stays active until all parts have its task](wide-move-task-half-started.md), and so refuses another.
