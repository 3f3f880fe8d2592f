package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.queue.MessageState.History;
import com.tidewell.tideq.queue.MessageState.Leased;
import com.tidewell.tideq.queue.MessageState.Moving;
import com.tidewell.tideq.stream.Stream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Counts, listings and reads. They change nothing, and answer from a consistent pair of stores. */
final class Inspection {
  private static final int MAX_LISTED = 10_000;

  /** How many messages one page may step over. A page can be short and still not the last. */
  private static final int MAX_LISTING_STEPS = 50_000;

  private final Stores stores;

  Inspection(Stores stores) {
    this.stores = stores;
  }

  void count(Exchange exchange) {
    confirmed(
        exchange,
        view -> {
          var oldest = stores.entry(view.subject(), view.oldest());
          long ageMillis =
              oldest == null ? 0 : Math.max(0, stores.streamMillis() - oldest.timeMillis());
          exchange.answer(
              new Reply.Counts(
                  view.visible().count(view.lastSequence()),
                  view.inFlight().count(),
                  view.delayedCount(),
                  ageMillis));
        });
  }

  void list(Exchange exchange, Call.ListMessages call) {
    confirmed(
        exchange,
        view -> {
          var page = new Page(view, Math.clamp(call.max(), 1, MAX_LISTED));
          long after =
              Math.min(Math.max(call.afterSequence(), view.oldest() - 1), view.lastSequence());
          stores.stream().scan(view.subject(), after, page);
          exchange.answer(new Reply.Listing(page.listed, page.resumeAfter));
        });
  }

  void get(Exchange exchange, Call.Get call) {
    confirmed(
        exchange,
        view -> {
          long sequence = call.sequence();
          var entry =
              sequence < 1 || sequence > view.lastSequence()
                  ? null
                  : stores.entry(view.subject(), sequence);
          var state = entry == null ? null : view.stateOf(sequence, entry.tag());
          if (entry == null || state == null) {
            exchange.answer(new Reply.Messages(List.of()));
            return;
          }
          var record = state(view, sequence);
          long claim = record instanceof Leased lease ? lease.claim() : 0;
          var history = history(record, entry.tag());
          stores.stream()
              .read(
                  view.subject(),
                  sequence,
                  body -> {
                    if (body == null) {
                      exchange.retry();
                    } else {
                      var message =
                          Envelope.open(entry.tag(), body)
                              .toMessage(sequence, state, claim, history);
                      exchange.answer(new Reply.Messages(List.of(message)));
                    }
                  });
        });
  }

  private static void confirmed(Exchange exchange, Consumer<QueueView> next) {
    exchange.enter(_ -> exchange.confirmBoth(next));
  }

  private @Nullable MessageState state(QueueView view, long sequence) {
    var record =
        sequence > view.visible().tailAfter() ? null : stores.record(view.subject(), sequence);
    return record == null ? null : MessageState.of(record);
  }

  private static History history(@Nullable MessageState state, long tag) {
    return switch (state) {
      case Leased lease -> lease.history();
      case Moving move -> move.history();
      case null, default -> History.none(tag);
    };
  }

  private final class Page implements Stream.Visitor {
    private final QueueView view;
    private final int max;
    private final List<Reply.Listed> listed = new ArrayList<>();
    private int steps;
    private long resumeAfter;

    Page(QueueView view, int max) {
      this.view = view;
      this.max = max;
    }

    @Override
    public boolean visit(long sequence, long timeMillis, long tag, int bodyBytes) {
      var state = view.stateOf(sequence, tag);
      if (++steps > MAX_LISTING_STEPS || (state != null && listed.size() == max)) {
        resumeAfter = sequence - 1;
        return false;
      }
      if (state != null) {
        int receives = history(state(view, sequence), tag).allReceives();
        listed.add(
            new Reply.Listed(sequence, state, receives, Envelope.payloadBytes(tag, bodyBytes)));
      }
      return true;
    }
  }
}
