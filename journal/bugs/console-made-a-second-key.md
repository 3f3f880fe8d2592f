# The console makes a second key, and called expired keys active

**The first is open,** and the second is fixed.

**Found by** a tester (a model), on unchanged processes of 0.4.0, in Chromium.

**How it showed.** A second press of Create after a lost answer makes another key. A rotated key stayed "Active" after its end.

**The expired key.** The list dropped `Expiration`. It now shows when a key ends, or that it has, by the browser's clock.

**A wrong guess about the second key.** We blamed the dialog, which did not keep its unsettled call, and made the second press a retry. There were still two keys: a call that gives a secret is made anew by design (`ChangeAttempt.makeAnew`). That edit was undone.

**A fix to try.** Have the retry end the key of its first attempt.

**Tests.** `ConsoleTest.anExpiredKeyIsCalledSo`, and `aSecondPressMakesNoSecondKey`, which is expected to fail.
