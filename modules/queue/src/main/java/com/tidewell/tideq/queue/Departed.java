package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Gather;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The messages of a listing's page that are on their way to a dead-letter queue. One stays in
 * flight until its target's answer comes, and may have gone round a cycle by then. A page leaves
 * out those that are shown to have arrived, so that no ID is listed twice.
 */
final class Departed {
  /**
   * @param id the one under which it is listed, and arrives
   * @param number its move's
   */
  record Leaving(long sequence, Message.Origin id, int allReceives, Part target, long number) {
    Leaving knownAs(Message.Origin earlierId) {
      return new Leaving(sequence, earlierId, allReceives, target, number);
    }
  }

  private final List<Leaving> leaving;
  private final Set<Long> idTags = new HashSet<>();
  private final int fewestReceives;
  private final Set<Long> arrived = new HashSet<>();

  Departed(List<Leaving> leaving) {
    this.leaving = leaving;
    leaving.forEach(each -> idTags.add(Tag.idHash(each.id.idSubject(), each.id.idSequence())));
    fewestReceives = leaving.stream().mapToInt(Leaving::allReceives).min().orElse(0);
  }

  boolean isEmpty() {
    return leaving.isEmpty();
  }

  long firstSequence() {
    return leaving.getFirst().sequence;
  }

  boolean hasArrived(long sequence) {
    return arrived.contains(sequence);
  }

  /** Whether a message with that tag may be one of them that has come back. */
  boolean mayHaveReturnedAs(long tag) {
    return Tag.mayHaveHad(tag, fewestReceives) && idTags.contains(Tag.idHash(tag));
  }

  /** A later copy shows that the move was made. */
  void noteDeadLetter(long sequence, Message.Origin origin) {
    for (var each : leaving) {
      if (each.sequence < sequence
          && each.id.idSubject() == origin.idSubject()
          && each.id.idSequence() == origin.idSequence()) arrived.add(each.sequence);
    }
  }

  /** For a part whose copies would lie in another, and may have been listed and deleted since. */
  void askTargets(Engine.Courier courier, Exchange exchange, Runnable next) {
    var targets = leaving.stream().map(Leaving::target).distinct().toList();
    var ended = exchange.ifSure(next);
    var answers = new Gather<Boolean>(targets.size(), all -> ended.accept(!all.contains(false)));
    for (int i = 0; i < targets.size(); i++) {
      var target = targets.get(i);
      var answered = answers.slot(i);
      courier.call(
          target,
          new Call.FindArrivals(exchange.subject()),
          reply -> {
            if (reply instanceof Reply.Arrivals taken) noteTaken(target, taken.lastNumber());
            answered.accept(reply instanceof Reply.Arrivals);
          });
    }
  }

  private void noteTaken(Part target, long lastNumber) {
    for (var each : leaving) {
      if (each.target.equals(target) && each.number <= lastNumber) arrived.add(each.sequence);
    }
  }
}
