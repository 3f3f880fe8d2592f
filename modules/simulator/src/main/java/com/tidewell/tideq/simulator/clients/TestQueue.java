package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.harness.history.Event;
import it.unimi.dsi.fastutil.HashCommon;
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

  long messageId(long serial) {
    return messageId(part.subject(), serial);
  }

  /** A dead letter keeps its first ID. */
  long messageId(long serial, Message.@Nullable Origin origin) {
    return origin == null ? messageId(serial) : messageId(origin.idSubject(), origin.idSequence());
  }

  /** Both numbers can take most of a long. The IDs of one subject stay neighbours. */
  private static long messageId(long subject, long serial) {
    return HashCommon.murmurHash3(subject) + serial;
  }
}
