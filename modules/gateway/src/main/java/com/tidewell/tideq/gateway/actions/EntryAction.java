package com.tidewell.tideq.gateway.actions;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Result;
import java.util.List;
import java.util.function.Function;

/** An action that has a single form and a batch form, which share their entries' code. */
record EntryAction<I, R extends Reply>(Reader<I, R> reader, Function<List<I>, Call<R>> toCall) {
  @FunctionalInterface
  interface Reader<I, R extends Reply> {
    /** The ID is empty outside a batch. */
    Entry<I, R> read(Exchange exchange, Params params, String id);
  }

  OnRoute<Result> single(Exchange exchange) {
    var entry = reader.read(exchange, exchange.params(), "");
    return queue -> {
      entry.checkForBatch(queue);
      var routed = entry.route(queue);
      var part = routed.part();
      return exchange
          .call(queue, part, toCall.apply(List.of(routed.item())))
          .thenApply(reply -> entry.answer(queue, part, reply, 0));
    };
  }

  OnRoute<Result> batch(Exchange exchange) {
    return new Batch<>(exchange, this)::run;
  }
}
