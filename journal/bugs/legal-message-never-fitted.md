# The smallest node refused a legal message for ever

**Fixed.**

**Found by** an independent tester of the clients. With `memoryMb: 256`, an idle node answered "try again shortly" to 700,000 characters that boto3 escapes sixfold.

**Cause.** A body is charged twice, and that came to more than the whole budget of 8 MB. The budget of answers already had a floor for this case.

**Fix.** One request is charged at most 6 MB, or three quarters of the budget if that is more. So a small node takes such requests one at a time.

**Test.** `ConnectionTest.theSmallestNodeTakesTheLargestMessageHoweverItIsEscaped` failed before. The finder's script passes.

**Cost.** That one request can hold more than it is charged, out of the heap's spare 12 MB.
