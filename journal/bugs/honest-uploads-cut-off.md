# Honest large uploads cut each other off

**Fixed.** The fault came with the first fix for [half-sent bodies](half-sent-bodies.md).

**Found by** an independent tester of that fix. With 110 producers that each took 3 s to upload 1 MB, 34 sends were stored and 614 refused. Before that fix all 562 were stored.

**Cause.** The oldest upload gave way, and that is the one nearest its end. Each retry pushed out another, so none lived long enough. We had taken age for a sign of a stall, and tested only beside hostile clients.

**Fix.** `Uploads` judges by progress. Only a request that has not gained a tenth of its size in a second gives way to others.
One that keeps coming is refused only when it needs more memory while three quarters are spent, which leaves room for small requests and those that come whole. Signed connections no longer matter.

**Test.** `ConnectionTest.uploadsThatKeepComingAreNotCutOffForNewerOnes` failed before. In the finder's script those 110 producers now store 1,004 sends with no refusal, and the run beside half-sent bodies still passes.

**Cost.** Slow uploads have 3/4 of the budget, where they had 7/8. A client with no key that really sends that much each second still competes with large uploads.
