# A command's log lines broke its JSON

**Fixed.**

**How it showed.** With `TIDEQ_LOG_LEVEL=DEBUG`, log lines came before the result of `--json`. A library's warning would have done the same at any level.

**Cause.** Commands shared the node's log, which goes to standard output.

**Fix.** The log goes to standard error, and `tideq node` turns it to standard output.

**Test.** `CommandLineTest.onlyANodeLogsToStandardOutput` failed before.

**Cost.** None.
