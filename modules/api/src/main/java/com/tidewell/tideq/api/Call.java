package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Bytes;
import java.util.List;

/** An operation on one part of a queue, and the reply that it has. Every call is safe to repeat. */
public sealed interface Call<R extends Reply> {
  /** Appends the messages in order. */
  record Send(List<Outgoing> messages) implements Call<Reply.Sent> {}

  /**
   * One message to send.
   *
   * @param group a keyed hash of the group ID in a FIFO queue, else 0
   */
  record Outgoing(DedupKey key, int delaySeconds, long group, Bytes payload) {}

  /**
   * Claims up to {@code max} messages, waiting up to {@code waitMillis} for the first.
   *
   * @param attempt not 0, and the same for every attempt at this call
   * @param replay whether an earlier attempt may have claimed messages, to be returned again
   */
  record Receive(int max, int visibilitySeconds, int waitMillis, long attempt, boolean replay)
      implements Call<Reply.Messages> {}

  record Delete(List<Receipt> receipts) implements Call<Reply.Verdicts> {}

  record ChangeVisibility(List<Change> changes) implements Call<Reply.Verdicts> {}

  record Change(Receipt receipt, int visibilitySeconds) {}

  record Count() implements Call<Reply.Counts> {}

  /** Lists live messages in the order of their sequence numbers, without their bodies. */
  record ListMessages(long afterSequence, int max) implements Call<Reply.Listing> {}

  /** Reads a message without claiming it. The reply is empty if it is gone. */
  record Get(long sequence) implements Call<Reply.Messages> {}

  record Purge(DedupKey key) implements Call<Reply.Done> {}

  /** Confirms with a quorum that the route is current. */
  record Check() implements Call<Reply.Done> {}

  /** Commits the request's version, with these rules, in both of the shard's groups. */
  record Configure(Rules rules) implements Call<Reply.Done> {}

  /** Seals the subject and closes all its messages for good. */
  record Drop() implements Call<Reply.Done> {}
}
