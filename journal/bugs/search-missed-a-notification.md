# A search missed text in a notification's body

**Fixed.**

**Found by** an independent test of clients. A search for the ID that `Publish` had answered, or for text with quotes as the body escapes them, found nothing. So it was in 0.3.0.

**Cause.** A notification's body is written at each receive. `PayloadMatcher` tested only what is stored.

**Fix.** If that does not match, it writes the body with the receive's own code, and tests that. The published form still counts, since that is what a user knows, and 0.3.0 found it.

**Test.** `TopicsTest.aSearchFindsANotificationByItsBodyAndByWhatWasPublished`.

**Cost.** A notification that does not match is copied and read a second time. This was not measured.
