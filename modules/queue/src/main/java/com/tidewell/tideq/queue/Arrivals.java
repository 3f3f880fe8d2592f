package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.stream.Stream;
import com.tidewell.tideq.stream.StreamOutcome;
import java.util.ArrayList;

/**
 * Takes in the messages that another engine's {@link Mover} sends. The state store is written only
 * before a queue's first.
 */
final class Arrivals {
  private final Stores stores;
  private final Views views;

  Arrivals(Stores stores, Views views) {
    this.stores = stores;
    this.views = views;
  }

  /**
   * It skips the route's check: only the stream can say whether a deleted queue had them. A subject
   * that is neither configured nor sealed is no queue's yet, and its sender waits. So does the
   * sender to a held queue. To another account's queue the sender's target is gone.
   */
  void admit(Exchange exchange, Call.Admit call) {
    if (!exchange.isLoaded()) return;

    var view = views.get(exchange.subject());
    if (view == null) {
      if (exchange.subject() == Part.NOWHERE.subject()) exchange.answer(new Reply.Admitted(0));
      else if (stores.stream().isSealed(exchange.subject())) appendOnce(exchange, call);
      else exchange.retry();
      return;
    }
    var owner = view.profile().owner();
    if (owner != null && call.source() != null && owner.account() != call.source().account()) {
      exchange.answer(new Reply.Admitted(0));
      return;
    }
    if (view.profile().held()) {
      exchange.refuse(Refusal.STALE_ROUTE);
      return;
    }
    if (view.profile().arrivalsFrom() != 0) {
      appendOnce(exchange, call);
      return;
    }

    long next = view.lastSequence() + 1;
    stores.updateProfile(
        view.subject(),
        profile -> profile.withArrivalsFrom(next),
        exchange.ifSure(() -> appendOnce(exchange, call)));
  }

  private void appendOnce(Exchange exchange, Call.Admit call) {
    var messages = new ArrayList<Stream.Numbered>(call.messages().size());
    for (var message : call.messages()) {
      messages.add(
          new Stream.Numbered(message.number(), new Stream.Draft(message.tag(), message.body())));
    }
    stores.stream()
        .appendOnce(
            exchange.subject(),
            call.sourceSubject(),
            messages,
            exchange.streamDeadlineMillis(),
            outcomes -> {
              int count = 0;
              while (count < outcomes.size() && outcomes.get(count) instanceof StreamOutcome.Done)
                count++;
              if (count == outcomes.size() || outcomes.get(count) == StreamOutcome.Refused.SEALED) {
                exchange.answer(new Reply.Admitted(count));
              } else {
                exchange.fail(outcomes.get(count));
              }
            });
  }
}
