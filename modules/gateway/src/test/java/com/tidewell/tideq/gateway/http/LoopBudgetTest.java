package com.tidewell.tideq.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LoopBudgetTest {
  private static final int MAX_BYTES = 16 << 20;
  private static final int CALL_BYTES = 2_000;

  private final MemoryBudget calls = new MemoryBudget(MAX_BYTES);
  private final AnswerBudget answers = new AnswerBudget(MAX_BYTES);

  @Test
  void eachLoopInTurnCanFillTheNodesBudgetAndNoneCanPassIt() {
    var loops = Stream.generate(() -> new LoopBudget(calls, answers)).limit(8).toList();
    for (var loop : loops) {
      long heldBytes = 0;
      while (loop.tryHold(CALL_BYTES)) heldBytes += CALL_BYTES;

      assertThat(heldBytes).isBetween(MAX_BYTES * 31L / 32, (long) MAX_BYTES);
      for (; heldBytes > 0; heldBytes -= CALL_BYTES) loop.release(CALL_BYTES);
      assertThat(calls.isScarce()).isFalse();
    }
  }
}
