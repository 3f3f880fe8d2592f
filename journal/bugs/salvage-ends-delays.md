# A delayed message is delivered at once after `salvage` and `import`

**Open.** No fix was tried.

**Found by** a tester (a model), on unchanged processes of 0.4.0.

**How it shows.** Ten jobs with a delay of a day were received at once.

**Cause.** `QueueDump` writes an export's line, which has no state, and `QueueTarget.entryOf` sends a delay of 0.

**A fix to try.** Write the due time, and have the import send what is left of it. That adds to the files' format.

**Test.** `FileImportTest.aSalvagedMessageKeepsItsDelay`, expected to fail.
