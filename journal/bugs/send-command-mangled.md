# `tideq send` exited with 0, having mangled an attribute or sent nothing

**Fixed.**

**Found by** an independent tester of clients. With no UTF-8 locale, as under cron, `--attribute depot=Zürich` was stored with U+FFFD. A body that began with `-h` or `-V` printed the help or the version.

**Cause.** Only the body was checked for characters that the JVM could not decode. And short options could be clustered, so `-hold` held `-h`, after which nothing else is checked.

**Fix.** Every argument of every command is checked in one place, so a group, a dedup ID, a tag or a path is covered too. Short options no longer cluster: such a body is refused, unless `--` stands before it.

**Test.** `CommandLineTest.aSendThatWouldNotStoreWhatItWasGivenFails`. It failed before.

**Cost.** An argument that really holds U+FFFD is refused. Help that is asked for after an argument, as in `tideq send jobs --help`, is printed, but the exit status is 2.

**The first fix missed** bodies that are a whole option: `-h`, `-h=true` and `--version` still gave status 0. Its tester noted that. Now no command succeeds if it was given an argument and only printed its help. The same test has these cases, and failed on them before.
