package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.harness.history.Event;
import org.jspecify.annotations.Nullable;

/**
 * A queue that lasts for the whole run.
 *
 * @param declared how the history knows it
 * @param part the one that receives and reads go to
 */
record TestQueue(Event.Queue declared, Part part) {
  int id() {
    return declared.queue();
  }

  String name() {
    return declared.name();
  }

  TestQueue at(Part other) {
    return new TestQueue(declared, other);
  }

  long messageId(long sequence) {
    return messageId(part.subject(), sequence);
  }

  /** A dead letter keeps its first ID. */
  long messageId(long sequence, Message.@Nullable Origin origin) {
    return origin == null
        ? messageId(sequence)
        : messageId(origin.idSubject(), origin.idSequence());
  }

  /** Reads in decimal as the subject and then six digits of the sequence number. */
  private static long messageId(long subject, long sequence) {
    return subject * 1_000_000 + sequence;
  }
}
