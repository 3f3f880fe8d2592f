package com.tidewell.tideq.cluster.model;

import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Message.State;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Receipt;

/** What the model knows of one message during its stay in one queue. */
final class Job {
  record Place(Part part, long serial) {}

  final String body;
  final long group;

  /** Null until a message that has moved is found in its new queue. */
  Place place;

  /** Both are null unless it is a dead letter. */
  Message.Origin origin;

  ModelQueue source;

  State state = State.VISIBLE;

  /** While it is hidden: the era that it is visible in, and the earliest that it may be. */
  int dueEra;

  long dueMillis;

  int earlierReceives;
  int receives;

  /** The one that is valid, or null. */
  Receipt receipt;

  Job(String body, long group) {
    this.body = body;
    this.group = group;
  }

  boolean isVisible() {
    return state == State.VISIBLE;
  }

  int allReceives() {
    return earlierReceives + receives;
  }

  Job asDeadLetterOf(ModelQueue queue) {
    var letter = new Job(body, group);
    letter.source = queue;
    letter.earlierReceives = allReceives();
    letter.origin =
        origin == null
            ? new Message.Origin(place.part.subject(), place.serial, place.part)
            : new Message.Origin(origin.idSubject(), origin.idSequence(), place.part);
    return letter;
  }

  Job asRedriven() {
    return new Job(body, group);
  }

  @Override
  public String toString() {
    return "%s of group %d at %s, %s after %d receives"
        .formatted(body, group, place, state, receives);
  }
}
