# `tideq forward` posted events over Lambda's size

**Fixed.**

**Found by** a tester (a model). Ten sound messages of 700 KB became dead letters, since Lambda's emulator cuts an event off at 6 MiB.

**Cause.** A batch was always one event.

**Fix.** A batch is posted in as many events as it needs, one after another, measured as JSON. The rest stays hidden meanwhile. A FIFO message is given back unposted if an earlier one of its group has failed.

**Test.** `WorkerTest.aBatchOverLambdasSizeIsPostedInPartsAndAFailedPartStopsItsGroup`.
