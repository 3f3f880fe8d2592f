package com.tidewell.tideq.gateway.actions;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.WideCalls;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.gateway.settings.Limits;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.wire.Output;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Result;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A batch request. Its entries go to their parts in order, with one call for each part. */
final class Batch<I, R> {
  private record Pending<I, R>(String id, Entry<I, R> entry, I item) {}

  private final Exchange exchange;
  private final EntryAction<I, R> action;
  private final Set<String> ids = new LinkedHashSet<>();
  private final Map<String, Entry<I, R>> entries = new LinkedHashMap<>();
  private final Map<String, SqsException> unreadable = new HashMap<>();

  Batch(Exchange exchange, EntryAction<I, R> action) {
    this.exchange = exchange;
    this.action = action;
    var given = exchange.params().structures("Entries");
    if (given.isEmpty())
      throw SqsError.EMPTY_BATCH.because("A batch must have at least one entry.");
    if (given.size() > Limits.MAX_BATCH_ENTRIES)
      throw SqsError.TOO_MANY_ENTRIES.because("A batch may have at most 10 entries.");
    given.forEach(this::read);
    if (entries.values().stream().mapToLong(Entry::sizeBytes).sum() > Limits.MAX_MESSAGE_BYTES) {
      throw SqsError.BATCH_TOO_LONG.because(
          "A batch may hold at most " + Limits.MAX_MESSAGE_BYTES + " bytes.");
    }
  }

  CompletableFuture<Result> run(Queue queue) {
    entries.values().forEach(entry -> entry.checkForBatch(queue));
    var outcomes = new Outcomes();
    var byPart = new LinkedHashMap<Part, List<Pending<I, R>>>();
    entries.forEach((id, entry) ->
        outcomes.attempt(
            id,
            () -> {
              var routed = entry.route(queue);
              byPart
                  .computeIfAbsent(routed.part(), _ -> new ArrayList<>())
                  .add(new Pending<>(id, entry, routed.item()));
            }));
    if (byPart.isEmpty()) return exchange.confirmed(queue, outcomes);
    return WideCalls.forEach(
            byPart.keySet(),
            part -> call(queue, part, Invariant.present(byPart.get(part), "its entries"), outcomes))
        .thenApply(_ -> outcomes);
  }

  private void read(Params params) {
    String id = params.optionalText("Id");
    if (id == null || !QueueName.isWord(id)) {
      throw SqsError.INVALID_ENTRY_ID.because(
          "An entry's Id has from 1 to 80 letters, digits, hyphens and underscores.");
    }
    if (!ids.add(id))
      throw SqsError.ENTRY_IDS_NOT_DISTINCT.because("The Id " + id + " is repeated.");
    try {
      entries.put(id, action.reader().read(exchange, params, id));
    } catch (SqsException e) {
      unreadable.put(id, e);
    }
  }

  private CompletableFuture<Void> call(
      Queue queue, Part part, List<Pending<I, R>> pending, Outcomes outcomes) {
    return action
        .carrier()
        .carry(exchange, queue, part, pending.stream().map(Pending::item).toList())
        .thenAccept(reply -> {
          for (int i = 0; i < pending.size(); i++) {
            var each = pending.get(i);
            int index = i;
            outcomes.attempt(
                each.id(),
                () ->
                    outcomes.succeeded.put(
                        each.id(), each.entry().answer(queue, part, reply, index)));
          }
        });
  }

  /** What became of each entry under one route. */
  private final class Outcomes implements Result {
    final Map<String, Result> succeeded = new HashMap<>();
    final Map<String, SqsException> failed = new HashMap<>(unreadable);

    void attempt(String id, Runnable step) {
      try {
        step.run();
      } catch (SqsException e) {
        failed.put(id, exchange.mayHaveActed() ? e.afterUnansweredAttempt() : e);
      }
    }

    @Override
    public void write(Output out) {
      out.structures(
          "Successful", exchange.action() + "ResultEntry", inOrder(succeeded, result -> result));
      out.structures("Failed", "BatchResultErrorEntry", inOrder(failed, Batch::describe));
    }

    private <T> List<Result> inOrder(Map<String, T> outcomes, Function<T, Result> describe) {
      var results = new ArrayList<Result>(outcomes.size());
      for (String id : ids) {
        T outcome = outcomes.get(id);
        if (outcome == null) continue;
        results.add(out -> {
          out.text("Id", id);
          describe.apply(outcome).write(out);
        });
      }
      return results;
    }
  }

  private static Result describe(SqsException failure) {
    return out -> {
      out.bool("SenderFault", failure.error().isSendersFault());
      out.text("Code", failure.error().code());
      out.text("Message", failure.getMessage());
    };
  }
}
