# `tideq send` exited with 0, having mangled an attribute or sent nothing

**Fixed.**

**Found by** an independent tester of clients. With no UTF-8 locale, as under cron, `--attribute depot=Zürich` was stored with U+FFFD. A body that began with `-h` or `-V` printed the help or the version.

**Cause.** Only the body was checked for characters that the JVM could not decode. And short options could be clustered, so `-hold` held `-h`, after which nothing else is checked.

**Fix.** Every argument of every command is checked in one place, so a group, a dedup ID, a tag or a path is covered too. Short options no longer cluster: such a body is refused, unless `--` stands before it.

**Test.** `CommandLineTest.aSendThatWouldNotStoreWhatItWasGivenFails`. It failed before.

**Cost.** An argument that really holds U+FFFD is refused. A body that is exactly `-h` still asks for help.
