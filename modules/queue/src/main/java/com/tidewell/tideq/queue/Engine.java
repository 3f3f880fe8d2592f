package com.tidewell.tideq.queue;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Request;
import com.tidewell.tideq.api.ShardTime;
import com.tidewell.tideq.base.Decoder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The queues of one shard, on one of its replicas. It belongs to the shard's loop. */
public interface Engine {
  /** How an engine reaches other shards, to move messages there. */
  @FunctionalInterface
  interface Courier {
    /** How long a call is tried. By its target's log time, no move arrives later than that. */
    long LIFE_MILLIS = 3_000;

    /** Calls under no route's version. The reply is never a {@code Retry}. */
    void call(Part part, Call<?> call, Consumer<Reply> done);
  }

  /** A call that has not been answered. It is another call's once this one has been. */
  @FunctionalInterface
  interface Pending {
    /** The responder is not called from now on. What the call has begun may still take effect. */
    void cancel();
  }

  /**
   * Takes one attempt at a call. It answers exactly once unless cancelled, perhaps inside this
   * call. A replica that does not lead the state store answers {@code Retry}. A malformed call
   * throws, and has done nothing. See {@link Request} for the numbers.
   *
   * @param call borrowed, from its head to its end
   * @return null if the call has been answered already
   */
  @CanIgnoreReturnValue
  @Nullable Pending handle(
      long subject,
      long version,
      long streamDeadlineMillis,
      long stateDeadlineMillis,
      Decoder call,
      Responder responder);

  /**
   * Answers exactly once unless cancelled, perhaps inside this call. A replica that does not lead
   * the state store answers {@code Retry}.
   *
   * @return what ends the call if it is a receive that is still waiting
   */
  default Runnable handle(Request request, Consumer<Reply> done) {
    boolean[] over = {false};
    var pending =
        handle(
            request.subject(),
            request.version(),
            request.deadline().streamMillis(),
            request.deadline().stateMillis(),
            new Decoder(request.call().toBytes()),
            reply -> {
              over[0] = true;
              done.accept(Reply.decode(new Decoder(reply.toBytes())));
            });
    return () -> {
      if (over[0] || pending == null || !(request.call() instanceof Call.Receive)) return;
      over[0] = true;
      pending.cancel();
    };
  }

  /** The shard's log clocks, from which callers work out their deadlines. */
  default ShardTime time() {
    return new ShardTime(streamMillis(), stateMillis());
  }

  /** The stream's half of {@link #time}. */
  long streamMillis();

  /** The state store's half of {@link #time}. */
  long stateMillis();

  /** Answers once, perhaps inside this call. It writes nothing, and asks no other node. */
  void census(Consumer<Census> done);

  void close();
}
