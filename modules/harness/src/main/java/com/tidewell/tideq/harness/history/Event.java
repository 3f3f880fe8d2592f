package com.tidewell.tideq.harness.history;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;

/**
 * One fact in a history. The order of events does not matter, only their times.
 *
 * <p>A sender gives each message a {@code key} that is unique in its queue (and among the sources
 * of one dead-letter queue), and writes it into the body. Sends share a key only when they share a
 * dedup ID. Bodies, message IDs and receipts appear as {@link Fingerprint}s.
 */
public sealed interface Event {
  int queue();

  /** An event that is a single request and its answer. */
  sealed interface Request extends Event {
    Call call();

    @Override
    default int queue() {
      return call().queue();
    }
  }

  /** A request that presents a receipt. */
  sealed interface ReceiptUse extends Request {
    long key();

    long receipt();
  }

  /**
   * Declares a queue. An undeclared one is a standard queue that no message leaves for another.
   *
   * @param movesTo its dead-letter queue, or else the destination of its move tasks
   * @param maxReceiveCount 0 unless it has a dead-letter queue
   */
  record Queue(int queue, String name, boolean fifo, int movesTo, int maxReceiveCount)
      implements Event {
    /** The value of {@code movesTo} when nothing moves. */
    public static final int NONE = -1;

    public static Queue standard(int queue, String name) {
      return new Queue(queue, name, false, NONE, 0);
    }

    public boolean hasDeadLetterQueue() {
      return maxReceiveCount > 0;
    }
  }

  /** One attempt to send. The group matters on FIFO queues only. */
  record Send(Call call, long key, long body, int group, int delayMillis, long messageId)
      implements Request {}

  /**
   * One attempt to send under a dedup ID that its app uses again, for a message that nobody reads.
   */
  record Reuse(Call call, long dedupId, long messageId) implements Request {}

  record Receive(Call call, int visibilityMillis, List<Delivery> deliveries) implements Request {}

  record Delivery(long key, long body, long messageId, long receipt, int receiveCount) {}

  record Delete(Call call, long key, long receipt) implements ReceiptUse {}

  record ChangeVisibility(Call call, long key, long receipt, int visibilityMillis)
      implements ReceiptUse {}

  /** A delete or redrive by ID. All attempts at one revision are one call. */
  record Removal(Call call, long key, boolean redrives) implements Request {}

  record Purge(Call call) implements Request {}

  /** The queue was deleted, and then created under the same name. Both were acknowledged. */
  record Recreation(Call delete, Call create) implements Event {
    @Override
    public int queue() {
      return delete.queue();
    }
  }

  /**
   * One attempt to make a fact hold or to end it, such as "this key works". A fact is made once,
   * and then ended once at most.
   */
  record Change(Call call, String fact, boolean holds) implements Request {}

  /** A call whose answer shows whether the fact holds. */
  record Look(Call call, String fact, boolean holds) implements Request {}

  /**
   * Declares that a queue subscribes to a topic at times. The topic is declared as a queue, and its
   * publishes are its {@link Send}s.
   *
   * @param modulus the filter passes the keys that are multiples of it
   */
  record Subscriber(int queue, int topic, int modulus) implements Event {}

  /**
   * A subscriber's subscription begins or ends. All attempts under one invocation ID are one call.
   */
  record Subscription(Call call, boolean begins) implements Request {}

  record Count(Call call, long visible, long inFlight, long delayed) implements Request {
    public long total() {
      return visible + inFlight + delayed;
    }
  }

  /** A read by ID. The body is {@link Fingerprint#NONE} if the message was said to be gone. */
  record Read(Call call, long messageId, long body) implements Request {}

  /**
   * The pages of one listing, or of a search that all messages match, in order. It is complete if
   * it reached the last page.
   */
  record Listing(int queue, List<Page> pages, boolean complete) implements Event {}

  record Page(Call call, LongList messageIds) {}

  /**
   * The tester's own knowledge: throughout this time the node (0 for every node) could not reach a
   * majority of the queue's shard.
   */
  record NoMajority(int queue, int node, long fromNanos, long toNanos) implements Event {}

  /**
   * The tester's own knowledge: throughout this time the node (0 for every node) could reach a
   * sound majority of the queue's shard, which had had time to recover and was not overloaded.
   */
  record Healthy(int queue, int node, long fromNanos, long toNanos) implements Event {}

  /** Sending has stopped, and workers have received and deleted all that they could get. */
  record Drained(int queue) implements Event {}
}
