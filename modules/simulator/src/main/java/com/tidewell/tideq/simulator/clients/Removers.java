package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.simulator.world.Dice;
import java.util.function.Consumer;
import java.util.function.Function;

/** Finds a message, reads it, and a little later deletes or redrives it at that revision. */
final class Removers {
  /** Every letter's key begins with these. */
  static final Bytes IN_EVERY_LETTER = Bytes.wrap(new byte[2]);

  /** Hears of a removal once one of its attempts has been answered. The answer spans them all. */
  @FunctionalInterface
  interface Listener {
    void ended(Message message, Answer<Reply.Removal> answer);
  }

  private final Client client;
  private final Dice dice;

  Removers(Client client) {
    this.client = client;
    dice = client.dice();
  }

  void deleteOne(TestQueue queue) {
    removeOne(
        queue,
        Call.Remove::deleting,
        (message, answer) -> client.history().deletedById(queue, message, answer));
  }

  void removeOne(TestQueue queue, Function<Message, Call.Remove> how, Listener listener) {
    var search = new Call.Search(0, 0, dice.anyScale(200), IN_EVERY_LETTER);
    client
        .wire()
        .call(
            queue,
            search,
            found -> {
              if (found.ok() && !found.get().page().messages().isEmpty())
                read(queue, client.anyRecent(found.get().page().messages()), how, listener);
            });
  }

  private void read(
      TestQueue queue, Reply.Listed match, Function<Message, Call.Remove> how, Listener listener) {
    Consumer<Answer<Reply.Messages>> remove =
        read -> {
          for (var message : History.messages(read)) {
            if (message.state() == Message.State.IN_FLIGHT) return;
            Consumer<Answer<Reply.Removal>> ended =
                answer -> {
                  String what = "removals of " + message.state() + ": " + answer.get().outcome();
                  client.world().trace.count(what, 1);
                  listener.ended(message, answer);
                };
            client
                .wire()
                .after(
                    dice.anyScale(1_000),
                    () ->
                        attempt(queue, how.apply(message), client.world().nowNanos(), true, ended));
          }
        };
    client.wire().call(queue, new Call.Get(match.serial()), remove);
  }

  private void attempt(
      TestQueue queue,
      Call.Remove call,
      long firstNanos,
      boolean mayBeCopied,
      Consumer<Answer<Reply.Removal>> ended) {
    Consumer<Answer<Reply.Removal>> take =
        answer -> {
          if (!answer.ok()) {
            client
                .wire()
                .after(
                    dice.anyScale(500), () -> attempt(queue, call, firstNanos, mayBeCopied, ended));
            return;
          }
          ended.accept(answer.since(firstNanos));
          // A copy that was held up on its way. It must do nothing, whatever the answer was.
          if (mayBeCopied && dice.oneIn(2))
            client.within(5_000, () -> attempt(queue, call, firstNanos, false, _ -> {}));
        };
    client.wire().call(queue, call, take);
  }
}
