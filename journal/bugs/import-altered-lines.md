# An import altered lines that no export wrote

**Fixed.**

**Found by** an independent test of clients. The unquoted attribute `12500000.50` arrived as `1.25000005E7`, and `MessageGroupId` and `DelaySeconds` at the top of a line were dropped. 0.3.0 did the same.

**Cause.** Decimals were read as doubles. A line has the form of a received message, and other members were ignored.

**Fix.** Such a line is refused: one with an unquoted decimal, or with a member of `SendMessage` that would be dropped. Other members, such as a receipt, are still ignored. The manual now gives the format.

**Not changed.** Lines with one `MessageId` and the same content are one message. The ID says so, and a file that was made from receives can have a message twice.

**Test.** `TransferTest.aLineThatWouldArriveAlteredIsRefused`.

## What an independent test of the fix found

**A regression.** An import that 0.3.0 began could not be finished if its sent lines had `"DelaySeconds": 0`: they were refused, and once mended they were another file. Only unsent lines are judged now, and a delay of 0 is taken.

**Gaps.** `AWSTraceHeader` was dropped at the top of a line or as an object, and a decimal got through in an attribute named `StringValue`. The check now looks at each place that is sent, and does not search by name.

**Tests.** More cases of the test above, and in `FileImportTest`, `aDelayOfZeroIsImported` and `aLineThatTheLastReleaseSentIsNotJudgedAgain`.

**A later gap,** found by reading. `messageAttributes` or `attributes`, in the wrong case, were dropped in silence. Such a line is refused, and the first test has the case.
