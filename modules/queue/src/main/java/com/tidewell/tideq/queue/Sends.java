package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.DedupKey;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.stream.Stream;
import com.tidewell.tideq.stream.StreamOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Takes messages in. Each is one append to the stream. The state store is written only before a
 * queue's first delayed message, and before its first moved one.
 */
final class Sends {
  private final Stores stores;
  private final Views views;
  private final Admission admission;

  Sends(Stores stores, Views views, Admission admission) {
    this.admission = admission;
    this.stores = stores;
    this.views = views;
  }

  void send(Exchange exchange, Call.Send call) {
    exchange.enterWithoutExpiry(view -> {
      boolean delays = hasDelay(call);
      if (delays && !admission.mayGrow(view)) {
        refuseUnlessStored(exchange, call);
        return;
      }
      if (!delays || view.profile().delaysFrom() != 0) {
        append(exchange, call);
        return;
      }
      long next = view.lastSequence() + 1;
      stores.updateProfile(
          view.subject(),
          profile -> profile.withDelaysFrom(next),
          exchange.ifSure(() -> append(exchange, call)));
    });
  }

  /** It skips the route's check: only the stream can say whether a deleted queue had them. */
  void admit(Exchange exchange, Call.Admit call) {
    var view = views.get(exchange.subject());
    if (view == null || view.profile().arrivalsFrom() != 0) {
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
            exchange.request().deadline().streamMillis(),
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

  static Stream.Key streamKey(DedupKey key) {
    return new Stream.Key(key.high(), key.low(), key.attempt());
  }

  /** A resend still gets its original's answer. See {@link LookUps}. */
  private void refuseUnlessStored(Exchange exchange, Call.Send call) {
    append(
        exchange,
        call,
        LookUps.BELOW_EVERY_FENCE,
        outcomes -> {
          if (outcomes.contains(StreamOutcome.Refused.STALE_VERSION))
            exchange.refuse(Refusal.MEMORY_SHARE_SPENT);
          else answer(exchange, outcomes);
        });
  }

  private void append(Exchange exchange, Call.Send call) {
    append(exchange, call, exchange.request().version(), outcomes -> answer(exchange, outcomes));
  }

  private void append(
      Exchange exchange, Call.Send call, long version, Consumer<List<StreamOutcome>> done) {
    var messages = new ArrayList<Stream.Keyed>(call.messages().size());
    for (var message : call.messages()) {
      var draft = new Stream.Draft(message.tag(), message.payload());
      messages.add(new Stream.Keyed(streamKey(message.key()), draft));
    }
    var request = exchange.request();
    stores.stream()
        .append(request.subject(), version, messages, request.deadline().streamMillis(), done);
  }

  private static void answer(Exchange exchange, List<StreamOutcome> outcomes) {
    var sequences = new ArrayList<Long>(outcomes.size());
    for (var outcome : outcomes) {
      if (!(outcome instanceof StreamOutcome.Done done)) {
        // A refusal says that nothing was stored. The repeat finds the stored ones by their keys.
        if (sequences.isEmpty() || outcome instanceof StreamOutcome.Refused) exchange.fail(outcome);
        else exchange.retry();
        return;
      }
      sequences.add(done.sequence());
    }
    exchange.answer(new Reply.Sent(sequences));
  }

  private static boolean hasDelay(Call.Send call) {
    for (var message : call.messages()) {
      if (message.delaySeconds() > 0) return true;
    }
    return false;
  }
}
