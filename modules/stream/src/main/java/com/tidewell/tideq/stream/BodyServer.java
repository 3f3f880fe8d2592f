package com.tidewell.tideq.stream;

import com.tidewell.tideq.storage.LentRecords;
import com.tidewell.tideq.storage.Location;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Answers other replicas' requests for bodies. */
final class BodyServer {
  private final StreamContext context;
  private final BodyRepair bodyRepair;
  private final Filling filling;
  private long readingBytes;

  BodyServer(StreamContext context, BodyRepair bodyRepair, Filling filling) {
    this.context = context;
    this.bodyRepair = bodyRepair;
    this.filling = filling;
  }

  void serve(int node, BodyMessage.Request request) {
    if (readingBytes >= context.settings().servingBytes() || context.peers().isCongested(node)) {
      context.send(node, new BodyMessage.Reply(request.id(), List.of()));
      return;
    }
    readingBytes += BodyRef.bytesOf(request.wanted());
    context.catchUp(() -> read(node, request));
  }

  private void read(int node, BodyMessage.Request request) {
    var held = new ArrayList<BodyRef>(request.wanted().size());
    var locations = new ArrayList<Location>(request.wanted().size());
    for (var ref : request.wanted()) {
      var location = locate(ref);
      if (location == null) continue;
      held.add(ref);
      locations.add(location);
    }
    long errorsBefore = context.storage().readErrors();
    context
        .storage()
        .borrow(
            locations,
            lent ->
                context.catchUp(() -> {
                  boolean hadError = context.storage().readErrors() != errorsBefore;
                  var answers = answer(request.wanted(), held, locations, lent, hadError);
                  if (answers == null) {
                    read(node, request);
                  } else {
                    readingBytes -= BodyRef.bytesOf(request.wanted());
                    context.send(node, new BodyMessage.Reply(request.id(), answers));
                  }
                  lent.giveBack().run();
                }));
  }

  /** Null if a body has moved, and been freed, during its read. */
  private @Nullable List<BodyMessage.Answer> answer(
      List<BodyRef> wanted,
      List<BodyRef> held,
      List<Location> locations,
      LentRecords lent,
      boolean hadError) {
    var answers = new ArrayList<BodyMessage.Answer>(wanted.size());
    int next = 0;
    for (var ref : wanted) {
      boolean wasRead = next < held.size() && held.get(next).equals(ref);
      var from = wasRead ? locations.get(next) : null;
      var body = wasRead ? ref.takeFrom(lent.records().get(next++)) : null;
      if (body != null) {
        answers.add(new BodyMessage.Answer(BodyMessage.Status.HERE, body));
      } else if (!Objects.equals(from, locate(ref))) {
        return null;
      } else {
        // The answer does not wait for the repair, or two replicas could wait for each other.
        bodyRepair.unreadable(ref);
        answers.add(wasRead && hadError ? BodyMessage.Answer.UNREADABLE : withoutBody(ref));
      }
    }
    return answers;
  }

  private @Nullable Location locate(BodyRef ref) {
    return context.index().holds(ref)
        ? context.bodies().locate(ref.subject(), ref.sequence())
        : null;
  }

  private BodyMessage.Answer withoutBody(BodyRef ref) {
    if (context.index().isReleased(ref.subject(), ref.sequence()))
      return BodyMessage.Answer.RELEASED;
    boolean isAwaited = filling.isUnderWay() || !context.index().holds(ref);
    return isAwaited ? BodyMessage.Answer.NOT_YET : BodyMessage.Answer.LACKING;
  }
}
