package com.tidewell.tideq.wide;

import com.google.common.collect.Lists;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Queues;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.metrics.Figures;
import com.tidewell.tideq.api.metrics.Period;
import com.tidewell.tideq.api.metrics.Sample;
import com.tidewell.tideq.base.Loop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the figures of many queues: from all their shards at once, and a page at a time from each.
 */
public final class Readings {
  private static final int PARTS_PER_CALL = 2_048;

  private record Wanted(Queue queue, Part part) {
    Call.Identified identified() {
      return new Call.Identified(part.subject(), queue.id());
    }
  }

  private final Map<Integer, List<Wanted>> byShard = new TreeMap<>();
  private final Map<Integer, CompletableFuture<?>> openByShard = new TreeMap<>();
  private final Map<Long, Figures> bySubject = new HashMap<>();
  private final CompletableFuture<Map<Long, Figures>> done = new CompletableFuture<>();
  private int shardsEnded;

  /** Any thread may do this, and a loop should not for a long list. */
  public Readings(List<Queue> queues) {
    for (var queue : queues) {
      for (var part : queue.parts())
        byShard.computeIfAbsent(part.shard(), _ -> new ArrayList<>()).add(new Wanted(queue, part));
    }
  }

  /**
   * Gives the figures by subject, and never fails: a part whose shard has not answered in time is
   * left out. Call it once, on the loop.
   */
  public CompletableFuture<Map<Long, Figures>> take(Loop loop, Queues via, long patienceMillis) {
    byShard.forEach(
        (shard, parts) -> ask(via, shard, Lists.partition(parts, PARTS_PER_CALL).iterator()));
    if (byShard.isEmpty()) done.complete(bySubject);
    var timer = loop.schedule(patienceMillis, () -> done.complete(bySubject));
    return done.whenComplete((_, _) -> {
      timer.cancel();
      openByShard.values().forEach(open -> open.cancel(false));
    });
  }

  /**
   * One history from those of a queue's parts. It has the periods of the first, but for those of
   * which another part knows nothing.
   */
  static List<Sample> combine(List<Reply.Samples> parts) {
    var sums = parts.getFirst().samples();
    for (var part : parts.subList(1, parts.size())) {
      sums =
          sums.stream()
              .flatMap(sum -> nearest(part.samples(), sum.period()).map(sum::plus).stream())
              .toList();
    }
    return sums;
  }

  private static Optional<Sample> nearest(List<Sample> samples, Period period) {
    return samples.stream()
        .filter(sample -> sample.period().overlapMillis(period) > 0)
        .max(Comparator.comparingLong(sample -> sample.period().overlapMillis(period)));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The last stage handles every failure.
  private void ask(Queues via, int shard, Iterator<List<Wanted>> pages) {
    var page = pages.next();
    var call = new Call.ReadFigures(Lists.transform(page, Wanted::identified));
    var reply = via.call(page.getFirst().queue(), page.getFirst().part(), call);
    openByShard.put(shard, reply);
    reply.whenComplete((answer, failure) -> {
      if (done.isDone()) return;
      if (failure == null) answer.parts().forEach(part -> bySubject.put(part.subject(), part));
      if (failure == null && pages.hasNext()) ask(via, shard, pages);
      else if (++shardsEnded == byShard.size()) done.complete(bySubject);
    });
  }
}
