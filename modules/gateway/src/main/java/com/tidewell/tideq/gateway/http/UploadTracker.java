package com.tidewell.tideq.gateway.http;

import org.jspecify.annotations.Nullable;

/** Keeps one connection's unfinished request among the node's {@link Uploads}. */
final class UploadTracker {
  /** A smaller unfinished request is tracked only while memory is scarce. */
  private static final int LARGE_BYTES = 32 << 10;

  /** A request that has been arriving for longer is likely to hold its memory for seconds. */
  private static final long PROMPT_MILLIS = 200;

  private final Connections connections;
  private final Runnable giveWay;
  private Uploads.@Nullable Upload upload;
  private long begunMillis;

  /** How many have ended, so that a late order to give way spares the next request. */
  private int ended;

  /** The task is run on the connection's loop, and must end the request. */
  UploadTracker(Connections connections, Runnable giveWay) {
    this.connections = connections;
    this.giveWay = giveWay;
  }

  /** Notes what the request has read and holds by now. Returns false if it must be refused. */
  boolean advance(long readBytes, long heldBytes) {
    var memory = connections.budget().calls();
    if (upload == null && heldBytes < LARGE_BYTES && !memory.isScarce()) return true;
    long now = connections.turnMillis();
    if (upload == null) upload = begin(now);
    boolean grew = memory.uploads().advance(upload, readBytes, heldBytes, now);
    if (memory.isHalfSpent()) memory.uploads().shed(now);
    boolean isPrompt = now - begunMillis < PROMPT_MILLIS;
    return !grew || !memory.isFullForUploads(isPrompt);
  }

  /** For a request that found no memory. Stalled ones make room for its retry. */
  void endForWantOfRoom() {
    end();
    uploads().shed(connections.turnMillis());
  }

  /** Safe to repeat. */
  void end() {
    if (upload == null) return;
    uploads().remove(upload);
    upload = null;
    ended++;
  }

  private Uploads.Upload begin(long now) {
    int number = ended;
    Runnable unlessEnded =
        () -> {
          if (number == ended) giveWay.run();
        };
    var begun = new Uploads.Upload(() -> connections.execute(unlessEnded));
    uploads().add(begun, now);
    begunMillis = now;
    return begun;
  }

  private Uploads uploads() {
    return connections.budget().calls().uploads();
  }
}
