# Records were retired late

**Fixed.**

**Found by** an independent tester of the queue engine. A delete that was repeated after 7 minutes still succeeded.

**Cause.** A search ended at the first young record past a mark that was 5 to 10 minutes old. Records past such a mark can be due.

**Fix.** A queue notes where its records end in each minute, and a search ends only past a mark that is under 5 minutes old. A queue with up to 32 records needs no marks.

**Test.** `SweeperTest.recordIsRetiredOnTimeThoughOlderMessagesWereDeletedLately` failed before. The tester's script and its control pass.

**Cost.** A search reads a minute or two of young records too, and all of them in a leader's first minutes. About 80 bytes for a busy queue. Neither was timed.
