package com.tidewell.tideq.queue.retry;

import com.tidewell.tideq.api.retry.TaskRequest;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The requests that have started a queue's move tasks. Each is kept, by log time, until none of its
 * call's signatures can be valid. None is forgotten sooner, so a full table takes no more.
 *
 * @param rows encoded, since only a start reads them
 */
public record TaskRequests(Bytes rows) {
  public static final TaskRequests NONE = new TaskRequests(Bytes.EMPTY);

  /** An SDK's last retry, from a clock that is 15 minutes fast, is valid for 15 more. */
  static final long KEPT_MILLIS = (AttemptTag.LOCK_OUT_SECONDS + 1_800) * 1000L;

  public static final int MOST = 2_048;

  private record Row(TaskRequest request, long atMillis) {
    /** One call's attempts are signed by one clock, which may step. */
    boolean mayBeOf(TaskRequest other, long nowMillis) {
      if (other.id() == request.id()) return true;
      long apartSeconds =
          Math.min(
              (nowMillis - atMillis) / 1000,
              Math.abs(other.signedSeconds() - request.signedSeconds()));
      return other.doubtfulCall() != 0
          && other.doubtfulCall() == request.doubtfulCall()
          && apartSeconds < AttemptTag.LOCK_OUT_SECONDS;
    }
  }

  /** The ID of the last task that this call has started, or may have. */
  public @Nullable Long taskOf(TaskRequest request, long nowMillis) {
    return live(nowMillis).reversed().stream()
        .filter(row -> row.mayBeOf(request, nowMillis))
        .map(row -> row.request.id())
        .findFirst()
        .orElse(null);
  }

  public boolean isFull(long nowMillis) {
    return live(nowMillis).size() >= MOST;
  }

  public TaskRequests with(TaskRequest request, long nowMillis) {
    var out = new Encoder(rows.length() + 32);
    for (var row : live(nowMillis)) out.value(row.request).number(row.atMillis);
    return new TaskRequests(out.value(request).number(nowMillis).toBytes());
  }

  private List<Row> live(long nowMillis) {
    var live = new ArrayList<Row>();
    for (var in = new Decoder(rows); in.remaining() > 0; ) {
      var row = new Row(TaskRequest.decode(in), in.number());
      if (nowMillis - row.atMillis < KEPT_MILLIS) live.add(row);
    }
    return live;
  }
}
