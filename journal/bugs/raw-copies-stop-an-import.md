# Some raw copies stop an import

**Open.** An independent test of topics found it.

**How it shows.** A raw copy with 11 attributes, or a `Number.Array`, is exported, and its import stops at that line. The file still has the message.

**Cause.** A publish follows [SNS's rules for attributes](filters-dropped-events.md). An import calls `SendMessage`, which follows SQS's.

**Options, none tried.** A wider `SendMessage` would take what SQS refuses. Dropping attributes loses data. An import needs its own way to ask for SNS's rules.

**Test.** `TransferTest.aRawCopyWithElevenAttributesPassesThroughAFile`, marked as a known bug.
