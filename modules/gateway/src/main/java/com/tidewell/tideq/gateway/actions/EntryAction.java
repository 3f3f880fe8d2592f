package com.tidewell.tideq.gateway.actions;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Queues;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Result;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** An action that has a single form and a batch form, which share their entries' code. */
record EntryAction<I, R>(Reader<I, R> reader, Carrier<I, R> carrier) {
  /** Takes the entries that go to one part there. */
  @FunctionalInterface
  interface Carrier<I, R> {
    CompletableFuture<? extends R> carry(Queues via, Queue queue, Part part, List<I> items);
  }

  @FunctionalInterface
  interface Reader<I, R> {
    /** The ID is empty outside a batch. */
    Entry<I, R> read(Exchange exchange, Params params, String id);
  }

  static <I, R extends Reply> EntryAction<I, R> ofOneCall(
      Reader<I, R> reader, Function<List<I>, Call<R>> toCall) {
    return new EntryAction<>(
        reader, (via, queue, part, items) -> via.call(queue, part, toCall.apply(items)));
  }

  OnRoute<Result> single(Exchange exchange) {
    var entry = reader.read(exchange, exchange.params(), "");
    return queue -> {
      entry.checkForBatch(queue);
      var routed = entry.route(queue);
      var part = routed.part();
      return carrier
          .carry(exchange, queue, part, List.of(routed.item()))
          .thenApply(reply -> entry.answer(queue, part, reply, 0));
    };
  }

  OnRoute<Result> batch(Exchange exchange) {
    return new Batch<>(exchange, this)::run;
  }
}
