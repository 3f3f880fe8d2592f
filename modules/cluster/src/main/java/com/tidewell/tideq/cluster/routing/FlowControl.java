package com.tidewell.tideq.cluster.routing;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What a node's routers and shards share of flow control. Safe for any thread. A call that does not
 * wait writes none of it.
 */
public final class FlowControl {
  /** A reading of all lines of one name. The depth is of this moment, and the rest count up. */
  public record LineStats(
      LineName name, long depth, long waited, long waitedMillis, long refused) {}

  /** A reading for metrics. The bytes are of this moment, and the rest count up. */
  public record Stats(
      List<LineStats> lines, long backlogBytes, long refused, long resent, long returned) {
    public LineStats line(LineName name) {
      return lines.stream().filter(line -> line.name == name).findFirst().orElseThrow();
    }

    public long waiting() {
      return lines.stream().mapToLong(LineStats::depth).sum();
    }
  }

  /** What all lines of one name count together. */
  static final class Meter {
    final LineName name;
    final AtomicLong depth = new AtomicLong();
    final AtomicLong waited = new AtomicLong();
    final AtomicLong waitedMillis = new AtomicLong();
    final AtomicLong refused = new AtomicLong();

    private Meter(LineName name) {
      this.name = name;
    }

    private LineStats read() {
      return new LineStats(name, depth.get(), waited.get(), waitedMillis.get(), refused.get());
    }
  }

  /** If fewer clients than this all dialled again, that would cost a node under 0.1 s. */
  private static final int CROWD = 256;

  final AtomicLong backlogBytes = new AtomicLong();

  /** By routers, for overload. */
  final AtomicLong refused = new AtomicLong();

  /** Attempts after a call's first, for any reason. */
  final AtomicLong resent = new AtomicLong();

  /** Handed back to their routers by shards that could not let them wait. */
  final AtomicLong returned = new AtomicLong();

  private final List<Meter> meters = Arrays.stream(LineName.values()).map(Meter::new).toList();
  private final long maxBacklogBytes;
  private final int roomBytes;

  /**
   * @param pendingBytes what one Raft group takes before it has applied it
   * @param maxBacklogBytes for all of the node's shards. The last taker may overshoot it.
   */
  public FlowControl(long pendingBytes, long maxBacklogBytes) {
    this.maxBacklogBytes = maxBacklogBytes;
    roomBytes = Math.clamp(Math.min(pendingBytes, maxBacklogBytes / 2), 0, Integer.MAX_VALUE / 2);
  }

  public Stats stats() {
    return new Stats(
        meters.stream().map(Meter::read).toList(),
        backlogBytes.get(),
        refused.get(),
        resent.get(),
        returned.get());
  }

  public LineStats line(LineName name) {
    return meter(name).read();
  }

  <T> Line<T> newLine(LineName name) {
    return new Line<>(meter(name));
  }

  private Meter meter(LineName name) {
    return meters.stream().filter(meter -> meter.name == name).findAny().orElseThrow();
  }

  boolean isCrowded() {
    long waiting = 0;
    for (int i = 0; i < meters.size(); i++) waiting += meters.get(i).depth.get();
    return waiting >= CROWD;
  }

  /** One shard's, for sends and again for other calls. */
  int roomBytes() {
    return roomBytes;
  }

  boolean hasRoomForBacklog() {
    return backlogBytes.get() < maxBacklogBytes;
  }
}
