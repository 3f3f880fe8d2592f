# One tenant's slow uploads got a neighbour's sends refused

**Fixed.** The fault came with the fix for [honest uploads](honest-uploads-cut-off.md).

**Found by** an independent tester of the clients. Beside 600 producers that each took 5 s to upload 1 MB, 27 to 61% of a quiet tenant's sends of 250 KB got 503.

**Cause.** From three quarters of the budget on, whichever upload grew was refused. One that would be whole in 15 ms competed with those that hold their memory for seconds.

**Fix.** An upload may grow up to 13/16 of the budget in its first 200 ms, and only to 11/16 after that. A half-read request has no tenant, so its pace is all that we can judge. `UploadTracker` now has this logic, which was in `Connection`.

**Test.** `ConnectionTest.slowUploadsLeaveRoomForOneThatComesPromptlyInPieces` failed before. In the finder's script none of the quiet tenant's 243 sends is refused.

**A worse form.** Uploads of under 16 KB were never refused, so 3,000 slow ones took all of the budget. Size now spares none: `slowUploadsThatAreSmallLeaveRoomToo` and `smallRequestsThatHaveOnlyJustStoppedLeaveRoomToo` failed before.

**Cost.** Slow uploads have a twelfth less room. A neighbour whose own uploads are slow still competes with them.
