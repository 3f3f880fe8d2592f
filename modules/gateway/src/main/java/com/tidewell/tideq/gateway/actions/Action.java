package com.tidewell.tideq.gateway.actions;

import com.tidewell.tideq.gateway.wire.Result;
import java.util.concurrent.CompletableFuture;

/**
 * One operation of the API. It refuses by throwing, or by failing with, an {@code SqsException}.
 */
@FunctionalInterface
public interface Action {
  CompletableFuture<Result> run(Exchange exchange);
}
