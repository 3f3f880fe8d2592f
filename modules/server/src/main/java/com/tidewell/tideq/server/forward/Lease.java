package com.tidewell.tideq.server.forward;

import tools.jackson.databind.JsonNode;

/**
 * One received message, and what is known of the worker's hold on it.
 *
 * <pre>
 * WAITING ──▶ POSTED ──▶ DONE ──▶ DELETED
 *    │           └─────▶ FAILED ──▶ RETURNING ──▶ ENDED
 *    └─────────────────────────────────┘
 * </pre>
 *
 * A refused receipt ends any state but {@code POSTED}, since nothing can stop a handler.
 */
final class Lease {
  enum State {
    /** The handler has not seen it. */
    WAITING,
    POSTED,
    /** Its job is finished, and its delete is owed. */
    DONE,
    /** One more renewal will show whether the handler has set a timeout of its own. */
    FAILED,
    /** It is owed the timeout after which it comes back. */
    RETURNING,
    DELETED,
    ENDED
  }

  final JsonNode message;
  private State state = State.WAITING;
  private boolean isRefused;

  /** When the latest renewal that has had an answer was sent. */
  private long renewedMillis;

  /** Whether a renewal is owed at once. Only one of this round or a later one will do. */
  private boolean needsProof;

  private int proofRound;
  private int returnSeconds;

  Lease(JsonNode message) {
    this.message = message;
  }

  String id() {
    return Verdict.idOf(message);
  }

  boolean is(State other) {
    return state == other;
  }

  /** Whether a call must succeed before the worker may go on. */
  boolean isOwedACall() {
    return switch (state) {
      case WAITING -> needsProof;
      case DONE, FAILED, RETURNING -> true;
      case POSTED, DELETED, ENDED -> false;
    };
  }

  boolean needsRenewal(long ifRenewedBeforeMillis) {
    return switch (state) {
      case WAITING, POSTED -> !isRefused && (needsProof || renewedMillis <= ifRenewedBeforeMillis);
      case FAILED -> true;
      case DONE, RETURNING, DELETED, ENDED -> false;
    };
  }

  long renewedMillis() {
    return renewedMillis;
  }

  int returnSeconds() {
    return returnSeconds;
  }

  void askForProof(int fromRound) {
    needsProof = true;
    proofRound = fromRound;
  }

  void post() {
    state = State.POSTED;
  }

  /** For a post that reached nobody. */
  void unpost() {
    state = isRefused ? State.ENDED : State.WAITING;
  }

  /** Even a refused receipt is tried: the handler may have deleted the message with it. */
  void finish() {
    state = State.DONE;
  }

  void fail(int retrySeconds, int nextRound) {
    state = isRefused ? State.ENDED : State.FAILED;
    returnSeconds = retrySeconds;
    proofRound = nextRound;
  }

  /** For one that will not be posted. */
  void release() {
    state = State.RETURNING;
    returnSeconds = 0;
  }

  void onRenewal(Answers.Entry answer, int round, long sentMillis) {
    if (answer == Answers.Entry.UNKNOWN) return;
    boolean isMade = answer == Answers.Entry.MADE;
    isRefused |= answer == Answers.Entry.REFUSED;
    switch (state) {
      case WAITING -> {
        if (isRefused) state = State.ENDED;
        if (isMade) renewedMillis = Math.max(renewedMillis, sentMillis);
        if (isMade && round >= proofRound) needsProof = false;
      }
      // If it was overtaken, the handler has hidden the message for longer, or has given it back.
      case POSTED -> renewedMillis = Math.max(renewedMillis, sentMillis);
      case FAILED -> {
        if (isRefused || round >= proofRound) state = isMade ? State.RETURNING : State.ENDED;
      }
      case DONE, RETURNING, DELETED, ENDED -> {}
    }
  }

  /** Returns whether a finished job may now run again. */
  boolean onDelete(Answers.Entry answer) {
    if (state != State.DONE) return false;
    if (answer == Answers.Entry.MADE) state = State.DELETED;
    if (answer == Answers.Entry.REFUSED) state = State.ENDED;
    return state == State.ENDED;
  }

  /** Returns whether the message comes back at another time than it should. */
  boolean onReturn(Answers.Entry answer) {
    if (state != State.RETURNING) return false;
    if (answer == Answers.Entry.MADE || answer == Answers.Entry.REFUSED) state = State.ENDED;
    return answer == Answers.Entry.REFUSED && returnSeconds > 0;
  }
}
