# A dead letter's receive count fell from 2,500 to 2,048

**Fixed,** for messages that move on version 8.

**Found by** an independent test of dead letters.

**Cause.** A dead letter's earlier receives lie in 11 bits of its tag.

**Fix.** What does not fit goes in its envelope. Every reader of the count already opens that, for the message's ID. The tag has no bit to spare.

**Test.** `MovesTest.deadLetterKeepsThousandsOfReceives` fails on 0.3.0. The case on real processes passes.
