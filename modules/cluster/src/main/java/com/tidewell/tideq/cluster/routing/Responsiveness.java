package com.tidewell.tideq.cluster.routing;

import static com.tidewell.tideq.cluster.routing.LeaderSearch.QUIET_MILLIS;
import static com.tidewell.tideq.cluster.rpc.Lobby.STALL_MILLIS;

import com.tidewell.tideq.api.Part;
import org.jspecify.annotations.Nullable;

/** How one shard has been answering a {@link Route}: whether it serves, stalls, or is just back. */
final class Responsiveness {
  private static final int USUAL_CALLS = 16;

  private final int shard;
  private double usualMillis;

  /** How many calls should be answered promptly, and since when there have been any. */
  private int prompt;

  private long promptSinceMillis;
  private long servedMillis = LeaderCache.NEVER;

  /** When the shard last came back within reach, or ended a silence. */
  private long resumedMillis = LeaderCache.NEVER;

  private long stalledMillis = LeaderCache.NEVER;
  private long stallBeganMillis = LeaderCache.NEVER;

  /** That of the last call to a queue that ended during a stall, or 0. */
  private long stalledSubject;

  Responsiveness(int shard) {
    this.shard = shard;
  }

  void callEntered(PendingCall call, long now) {
    if (call.isPrompt || call.parks()) return;
    call.isPrompt = true;
    if (prompt++ == 0) promptSinceMillis = now;
  }

  void callEnded(PendingCall call) {
    if (hasStalled() && call.subject != 0) stalledSubject = call.subject;
    if (call.isPrompt) prompt--;
  }

  void served(long now) {
    if (now - servedMillis > STALL_MILLIS) resumedMillis = now;
    servedMillis = now;
  }

  /** Takes the time in service of a call that is no long poll. */
  void took(long millis) {
    usualMillis += (Math.min(millis, STALL_MILLIS) - usualMillis) / USUAL_CALLS;
  }

  long usualMillis() {
    return (long) usualMillis;
  }

  void leaderFound(long now) {
    // A hand-over leaves no backlog.
    if (now - servedMillis > QUIET_MILLIS) resumedMillis = now;
  }

  void stalled(long now) {
    if (!hasStalled()) stallBeganMillis = now;
    stalledMillis = now;
  }

  int promptCalls() {
    return prompt;
  }

  boolean awaitsAnAnswer() {
    return prompt > 0;
  }

  /** For how long calls that should be answered promptly have had no answer at all. */
  long unansweredMillis(long now) {
    return waitedMillisSince(servedMillis, now);
  }

  /** For how long since that moment there have been such calls all the time. */
  long waitedMillisSince(long millis, long now) {
    return prompt == 0 ? 0 : now - Math.max(millis, promptSinceMillis);
  }

  boolean hasServedSince(long millis) {
    return servedMillis >= millis;
  }

  long millisSinceServed(long now) {
    return now - servedMillis;
  }

  long millisSinceResumed(long now) {
    return now - resumedMillis;
  }

  boolean hasStalled() {
    return stalledMillis > servedMillis;
  }

  /** One that can be asked whether the stall is over. Null if it is known to be. */
  @Nullable Part stalledPart() {
    return hasStalled() && stalledSubject != 0 ? new Part(shard, stalledSubject) : null;
  }

  /** For how long its latest stall was seen to last. */
  long stallMillis() {
    return stalledMillis - stallBeganMillis;
  }
}
