package com.tidewell.tideq.gateway.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.tidewell.tideq.base.Loop;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One loop's calls that wait for room in the {@link AnswerBudget}, in a line for each tenant. */
public final class AnswerLine {
  private static final long MAX_WAIT_MILLIS = 4_000;

  /** Any loop may free room, so the line looks for it. */
  private static final long LOOK_MILLIS = 2;

  private record Waiting(
      HttpCall call, long bytes, long sinceMillis, CompletableFuture<Boolean> reserved) {}

  private final Loop loop;

  /** While it has any, a look is due. */
  private final Map<Long, ArrayDeque<Waiting>> byAccount = new LinkedHashMap<>();

  public AnswerLine(Loop loop) {
    this.loop = loop;
  }

  /** Gives false if the call may not wait, no room came in time, or the client has gone. */
  public CompletableFuture<Boolean> reserve(HttpCall call, long bytes) {
    long account = call.answer().account();
    var line = byAccount.get(account);
    if ((line == null || line.isEmpty()) && call.answer().tryReserve(bytes))
      return completedFuture(true);
    if (!call.tryPark()) return completedFuture(false);
    // It stays in the line even if something else ends it.
    call.forgoReuse();
    if (byAccount.isEmpty()) loop.schedule(LOOK_MILLIS, this::look);
    var waiting = new Waiting(call, bytes, loop.nowMillis(), new CompletableFuture<>());
    byAccount.computeIfAbsent(account, _ -> new ArrayDeque<>()).add(waiting);
    return waiting.reserved;
  }

  private void look() {
    long lateMillis = loop.nowMillis() - MAX_WAIT_MILLIS;
    for (var line : List.copyOf(byAccount.values())) advance(line, lateMillis);
    byAccount.values().removeIf(ArrayDeque::isEmpty);
    if (!byAccount.isEmpty()) loop.schedule(LOOK_MILLIS, this::look);
  }

  private static void advance(ArrayDeque<Waiting> line, long lateMillis) {
    while (!line.isEmpty()) {
      var next = line.element();
      boolean givesUp = next.call.isAbandoned() || next.sinceMillis <= lateMillis;
      if (!givesUp && !next.call.answer().tryReserve(next.bytes)) return;
      line.remove().reserved.complete(!givesUp);
    }
  }
}
