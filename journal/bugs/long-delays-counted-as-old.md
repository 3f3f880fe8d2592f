# Metrics took long-delayed messages for old

**Fixed.** An independent test of metrics found both cases, which 0.3.0 has.

| How it showed | Test in `CensusTest`, which failed before |
|---|---|
| A purge of messages that were delayed for a day counted as their expiry, which fires an alert. | `aPurgeOfLongDelaysIsNoExpiry` |
| Messages that had just fallen due counted as nearing their retention. | `aMessageWhoseLongDelayHasJustEndedIsNotNearingIt` |

**Cause.** Both went by the time of the send. After a long delay, retention begins when the message is due.

**Fix.** Both ask the stream's index of starts, as expiry itself does. That index has no counts by time, so the second figure walks those that woke lately, and takes any past 1,024 for old. It is zero unless the oldest age says that some message is, and [that age can be too high](long-delays-among-gone-messages.md).
