package com.tidewell.tideq.gateway.actions.message;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Loop;
import java.util.ArrayList;
import java.util.List;

/**
 * Gathers a turn's replies into short runs. What a call has waited in has left the processor's
 * cache, and the misses of a whole run cost little more than those of one call.
 */
final class Replies {
  private static final int RUN = 16;

  /** Beside the work on a larger reply, its misses are nothing. */
  private static final int MOST_COPIED_BYTES = 8 << 10;

  private final Loop loop;
  private final List<MessageAction> actions = new ArrayList<>(RUN);
  private final int[] starts = new int[RUN + 1];
  private final Encoder bytes = new Encoder(MOST_COPIED_BYTES);
  private final Decoder view = new Decoder();
  private final Runnable endTurn = this::endTurn;
  private boolean scheduled;
  private boolean delivering;

  @SuppressWarnings("UnusedVariable") // Without it the compiler would drop the reads.
  private long sum;

  Replies(Loop loop) {
    this.loop = loop;
  }

  /** Has the action take the reply, by the end of the turn. */
  void add(MessageAction action, Decoder reply) {
    if (delivering || reply.remaining() > MOST_COPIED_BYTES) {
      action.conclude(reply);
      return;
    }
    actions.add(action);
    starts[actions.size()] = bytes.raw(reply, reply.remaining()).size();
    if (actions.size() == RUN) {
      deliver();
    } else if (!scheduled) {
      scheduled = true;
      loop.atEndOfTurn(endTurn);
    }
  }

  private void endTurn() {
    scheduled = false;
    deliver();
  }

  private void deliver() {
    if (delivering) return;
    delivering = true;
    try {
      // A branch on a kind of action would wait for its miss, so those come last.
      for (int i = 0; i < actions.size(); i++) sum += actions.get(i).exchange().prefetch();
      for (int i = 0; i < actions.size(); i++) sum += actions.get(i).exchange().prefetchClient();
      for (int i = 0; i < actions.size(); i++) sum += actions.get(i).prefetch();
      for (int i = 0; i < actions.size(); i++)
        actions.get(i).conclude(view.borrow(bytes.array(), starts[i], starts[i + 1] - starts[i]));
    } finally {
      actions.clear();
      bytes.clear();
      delivering = false;
    }
  }
}
