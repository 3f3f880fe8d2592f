# Some raw copies stopped an import

**Fixed.** An independent test of topics found it.

**How it showed.** A raw copy with 11 attributes, or a `Number.Array`, was exported, and its import stopped at that line. The file still had the message.

**Cause.** A publish follows [SNS's rules for attributes](filters-dropped-events.md). An import calls `SendMessage`, which follows SQS's.

**Fix.** A send can ask for SNS's rules with `AttributeRules`, and an import into Tideq does. Another service still refuses such a message, and the command names it.

**Rejected.** A wider `SendMessage` for all would take what SQS refuses, so that an app's tests against Tideq would prove less. Dropping attributes loses data.

**Cost.** Each send looks for one more member.

**Test.** `TransferTest.aRawCopyWithElevenAttributesPassesThroughAFile` failed before.
