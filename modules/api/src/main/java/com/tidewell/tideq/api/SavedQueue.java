package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A queue as the backup of messages has it.
 *
 * @param creation the revision that made its tenant, whose name and account may have been another's
 * @param isBeforePurge whether it is wanted as it was just before its last purge or deletion that
 *     took a message, and not as the last cut has it
 * @param untilMillis the time of day after which neither is looked for
 */
public record SavedQueue(
    String tenant,
    long creation,
    long account,
    String name,
    boolean isBeforePurge,
    long untilMillis) {
  /** As a client asks for it. The cluster adds the creation. */
  public SavedQueue(
      String tenant, long account, String name, boolean isBeforePurge, long untilMillis) {
    this(tenant, 0, account, name, isBeforePurge, untilMillis);
  }

  public SavedQueue ofCreation(long revision) {
    return new SavedQueue(tenant, revision, account, name, isBeforePurge, untilMillis);
  }

  public SavedQueue until(long timeMillis) {
    return new SavedQueue(tenant, creation, account, name, isBeforePurge, timeMillis);
  }

  /**
   * What was found.
   *
   * @param timeMillis that of the cut, or of the purge
   * @param settings null for a queue that was made and deleted between two cuts
   */
  public record Found(long timeMillis, @Nullable QueueSettings settings) {}

  /**
   * Some of its messages, each part's oldest first.
   *
   * @param found null while the backup is being searched
   * @param payloads the gateway's, and still encrypted
   * @param lost how many messages it has passed whose bodies the cluster had lost
   * @param next the token to go on with, which is empty after the last page
   */
  public record Page(@Nullable Found found, List<Bytes> payloads, long lost, Bytes next) {
    /** Their full size, unless one message is larger. */
    public static final int MOST_BYTES = 256 << 10;

    public static final int MOST_MESSAGES = 250;

    public static Page empty(Bytes next) {
      return new Page(null, List.of(), 0, next);
    }
  }

  /**
   * The token of the first page. Only 0.4.0 goes by its time, and a negative one waits for no cut.
   */
  public static Bytes firstToken(long wallMillis) {
    return new Encoder(Long.BYTES).fixed64(wallMillis).toBytes();
  }
}
