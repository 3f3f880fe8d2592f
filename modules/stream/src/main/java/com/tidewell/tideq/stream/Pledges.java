package com.tidewell.tideq.stream;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets a replica install a snapshot, and so vote, before it has the bodies. It asks the two that it
 * will share the shard with, and each answers for all that is committed.
 *
 * <p>Invariant: <b>a replica leaves a body for later only once both have said that they hold it
 * durably.</b> So that body is on a majority of the voters, as if this one had never been asked to
 * store it. One that is {@link Filling} pledges nothing, so a shard has at most one such. From
 * version 9. See journal/voting-before-filling.md.
 */
final class Pledges {
  /** The replica that leaves has this long to show that it is alive. */
  private static final long SILENCE_MILLIS = 250;

  private final StreamContext context;
  private final BodyRepair bodyRepair;
  private IntFunction<List<Integer>> pledgersFor = _ -> List.of();
  private @Nullable Question open;

  Pledges(StreamContext context, BodyRepair bodyRepair) {
    this.context = context;
    this.bodyRepair = bodyRepair;
  }

  void setPledgers(IntFunction<List<Integer>> pledgersFor) {
    this.pledgersFor = pledgersFor;
  }

  /**
   * Replaces any earlier question. If somebody is silent, neither callback runs.
   *
   * @param pledged gets the size of the stream's bodies
   */
  void ask(LongConsumer pledged, Runnable refused) {
    var pledgers = pledgersFor.apply(context.peers().self());
    open = null;
    if (pledgers.size() != 2) refused.run();
    else new Question(pledgers, pledged, refused).send();
  }

  void answer(int node, BodyMessage.AskForPledge question) {
    Runnable reply =
        () -> {
          if (context.isClosed()) return;
          long bytes = context.storage().retainedBytes();
          context.send(
              node, new BodyMessage.Pledge(question.id(), mayPledge(node, question), bytes));
        };
    if (!mayPledge(node, question)) {
      reply.run();
      return;
    }
    // The snapshot was committed before the question, and the checkpoint makes its bodies durable.
    context
        .replica()
        .barrier(passed -> {
          if (passed && !context.isClosed()) context.storage().checkpoint(reply);
        });
  }

  void receive(int node, BodyMessage.Pledge answer) {
    if (open != null && open.id == answer.id()) open.take(node, answer);
  }

  private boolean mayPledge(int node, BodyMessage.AskForPledge question) {
    var status = context.replica().status();
    return pledgersFor.apply(node).contains(context.peers().self())
        && status.term() == question.term()
        && !status.suspect()
        && !context.isPreparingSnapshot()
        && bodyRepair.health().isWhole();
  }

  private final class Question {
    /** Random, so that an answer to this node's previous process matches nothing. */
    final long id = context.loop().random().nextLong();

    private final List<Integer> awaited;
    private final LongConsumer pledged;
    private final Runnable refused;
    private boolean awaitsSilence;
    private long streamBytes;

    Question(List<Integer> pledgers, LongConsumer pledged, Runnable refused) {
      awaited = new ArrayList<>(pledgers);
      this.pledged = pledged;
      this.refused = refused;
    }

    /** A replica that leaves refuses. While it lives, the move waits for every body anyway. */
    void send() {
      open = this;
      var question = new BodyMessage.AskForPledge(id, context.replica().status().term());
      var asked = new ArrayList<>(context.hosts());
      asked.removeIf(node -> node == context.peers().self());
      asked.forEach(node -> context.send(node, question));
      awaitsSilence = !awaited.containsAll(asked);
      context.later(
          SILENCE_MILLIS,
          () -> {
            awaitsSilence = false;
            endIfPledged();
          });
    }

    void take(int node, BodyMessage.Pledge answer) {
      if (!answer.holdsAll()) {
        open = null;
        refused.run();
      } else if (awaited.removeIf(pledger -> pledger == node)) {
        streamBytes = Math.max(streamBytes, answer.streamBytes());
        endIfPledged();
      }
    }

    private void endIfPledged() {
      if (!equals(open) || awaitsSilence || !awaited.isEmpty()) return;
      open = null;
      pledged.accept(streamBytes);
    }
  }
}
