package com.tidewell.tideq.queue.metrics;

import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.metrics.Figures;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.queue.ShardExchange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects the reply to a call for many parts' figures. It leaves out those that take too long. */
final class FiguresPage {
  /** Well within a scrape's, so that one part costs the others nothing. */
  private static final long PATIENCE_MILLIS = 1_000;

  private final ShardExchange exchange;
  private final List<Figures> found = new ArrayList<>();
  private int awaited;

  /** Null while more parts may be added. */
  private Loop.@Nullable Timer deadline;

  FiguresPage(ShardExchange exchange) {
    this.exchange = exchange;
  }

  void add(Figures figures) {
    found.add(figures);
  }

  /** Gives what takes one more part's figures, or null if they cannot be told. */
  Consumer<@Nullable Figures> await() {
    awaited++;
    return figures -> {
      if (figures != null && figures.isWhole()) add(figures);
      if (--awaited > 0 || deadline == null) return;
      deadline.cancel();
      answer();
    };
  }

  void answerSoon() {
    if (awaited == 0) answer();
    else deadline = exchange.shard().stores().loop().schedule(PATIENCE_MILLIS, this::answer);
  }

  private void answer() {
    if (exchange.shard().leads()) exchange.answer(new Reply.PartFigures(found));
    else exchange.retry();
  }
}
