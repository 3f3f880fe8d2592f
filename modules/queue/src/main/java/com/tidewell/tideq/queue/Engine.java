package com.tidewell.tideq.queue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.CallKind;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.queue.history.History;
import com.tidewell.tideq.queue.metrics.Census;
import com.tidewell.tideq.queue.recovery.Discarded;
import com.tidewell.tideq.queue.recovery.Reconciler;
import com.tidewell.tideq.queue.topic.Hold;
import com.tidewell.tideq.queue.topic.Subscribers;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The queues of one shard, on one of its replicas. It belongs to the shard's loop. */
public interface Engine {
  /** The version of a call from a node itself, which knows a part but no route. */
  long ANY_VERSION = Long.MAX_VALUE;

  /** How an engine reaches other shards, to move messages there. */
  @FunctionalInterface
  interface Courier {
    /** How long a call is tried. By its target's log time, no move arrives later than that. */
    long LIFE_MILLIS = 3_000;

    /** The reply to a {@linkplain CallKind#isMove move} of which no attempt has left this node. */
    Reply UNSENT = new Reply.Retry(0);

    /** Calls under no route's version. No other reply is a {@code Retry}. */
    void call(Part part, Call<?> call, Consumer<Reply> done);
  }

  /** What this node's copy of the catalog knows. */
  interface Names {
    int shards();

    /** Whether the subject was given out, and no queue has it any more. */
    boolean isGone(long subject);

    /** Only a queue that still subscribes has any. */
    default Hold holdOn(long topic, long queue) {
      return Hold.NONE;
    }

    /** Empty if no queue has the subject. */
    String nameOf(long subject);

    /** Those of the queue that has the subject. Empty if none has. */
    List<Part> partsOf(long subject);

    /**
     * The part that stands for this one now: itself while a queue has it, or else one of the queue
     * that has taken its queue's name.
     *
     * @param neighbour a subject of the same account
     */
    Part successorOf(Part part, String name, long neighbour);

    /**
     * Asks the catalog's majority where that subject's dead letters go now. It gives {@link
     * Part#NOWHERE} if no queue has the name, or null if the catalog is silent.
     */
    void findDeadLetterTarget(long subject, Consumer<@Nullable Part> done);

    /**
     * Whether an earlier release has closed the subject, and a copy of it or of one of its heirs is
     * to come.
     */
    boolean awaitsCopy(int shard, long subject);

    /** The subject that it was copied to after such a loss, then that one's heir, and so on. */
    List<Long> heirsOf(long subject);

    /**
     * Whether a loss came amid the copy to it, so that a number may have stood for two messages.
     */
    boolean isRefilled(long subject);

    /** Whether an earlier release accepted a loss on that shard after a queue got that version. */
    boolean hasLossAfter(int shard, long version);

    /** The number of the latest loss that was accepted on that shard, or 0. */
    long latestLoss(int shard);

    Subscribers subscribers();

    /** Whether messages are backed up. Never before version 9. */
    default boolean isBackedUp() {
      return false;
    }

    /** From version 10. An earlier node would take a part of a numbered purge for the whole. */
    default boolean numbersPurges() {
      return true;
    }
  }

  /** A call that has not been answered. It is another call's once this one has been. */
  @FunctionalInterface
  interface Pending {
    /** The responder is not called from now on. What the call has begun may still take effect. */
    void cancel();
  }

  /**
   * Takes one attempt at a call. It answers exactly once unless cancelled, perhaps inside this
   * call. A replica that does not lead the state store answers {@code Retry}. A malformed call
   * throws, and has done nothing.
   *
   * @param version that of the route which the caller used; a queue's first is at least 1
   * @param streamDeadlineMillis with {@code stateDeadlineMillis}, the log times past which nothing
   *     that this attempt proposes takes effect
   * @param call borrowed, from its head to its end
   * @return null if the call has been answered already
   */
  @CanIgnoreReturnValue
  @Nullable Pending handle(
      long subject,
      long version,
      long streamDeadlineMillis,
      long stateDeadlineMillis,
      Decoder call,
      Responder responder);

  /**
   * Whether it would take such a call now. It can still turn one down as OVERLOADED, which has then
   * done nothing.
   *
   * @param payloadBytes the size of a call with messages, or 0
   */
  boolean hasRoom(boolean isReceive, int payloadBytes);

  /** If not, {@link #hasRoom} says little about a send. */
  boolean leadsStream();

  /** Whether it has lately withheld a message, for want of a master key that a gateway had. */
  boolean lacksAKey();

  /**
   * The stream's log time, plus what it has missed in pauses of this node. Callers work out their
   * deadlines from the two clocks, so a pause uses a deadline up, though it uses up no lease.
   */
  long streamMillis();

  /** The same for the state store. */
  long stateMillis();

  /** Answers once, perhaps inside this call. It writes nothing, and asks no other node. */
  void census(Consumer<Census> done);

  History history();

  /** If this replica leads, it soon adds a frame to its history, for the time since the last. */
  void sample();

  /**
   * Deletes those of the messages that are visible, or kept for a move, with no receipt and
   * whatever their order.
   */
  void discard(long subject, List<Long> sequences, Consumer<Discarded> done);

  /** What {@link Names#hasLossAfter} says of its shard may have changed. */
  void lossesChanged();

  /** Whether this replica has yet to see the end of a recovery. Safe for any thread. */
  boolean isRecovering();

  /** Null unless this replica leads a shard that has yet to recover from a loss. */
  @Nullable Reconciler reconciler();

  OldWork oldWork();

  void close();
}
