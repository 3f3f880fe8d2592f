package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Gather;
import java.util.List;
import java.util.function.Consumer;

/** Answers other replicas' requests for bodies. */
final class BodyServer {
  /** How many batches' worth may be in reading at a time. */
  static final int MAX_BATCHES = 4;

  private final StreamContext context;
  private final Mender mender;
  private long readingBytes;

  BodyServer(StreamContext context, Mender mender) {
    this.context = context;
    this.mender = mender;
  }

  void serve(int node, BodyMessage.Request request) {
    if (readingBytes >= (long) MAX_BATCHES * context.settings().batchBytes()
        || context.peers().isCongested(node)) {
      context.send(node, new BodyMessage.Reply(request.id(), List.of()));
      return;
    }
    long bytes = request.wanted().stream().mapToLong(BodyRef::bodyBytes).sum();
    readingBytes += bytes;
    Consumer<List<BodyMessage.Answer>> reply =
        answers ->
            context.catchUp(() -> {
              readingBytes -= bytes;
              context.send(node, new BodyMessage.Reply(request.id(), answers));
            });
    context.catchUp(() -> Gather.all(request.wanted(), this::answer, reply));
  }

  private void answer(BodyRef ref, Consumer<BodyMessage.Answer> done) {
    if (!context.index().holds(ref)) {
      done.accept(withoutBody(ref));
      return;
    }
    // The answer does not wait for a repair, or two replicas that lack a body would wait for each
    // other.
    context
        .bodies()
        .read(
            ref,
            body -> {
              if (context.isClosed()) return;
              if (body == null) mender.unreadable(ref);
              done.accept(
                  body != null
                      ? new BodyMessage.Answer(BodyMessage.Status.HERE, body)
                      : withoutBody(ref));
            });
  }

  private BodyMessage.Answer withoutBody(BodyRef ref) {
    return context.index().isReleased(ref.subject(), ref.sequence())
        ? BodyMessage.Answer.RELEASED
        : BodyMessage.Answer.LACKING;
  }
}
