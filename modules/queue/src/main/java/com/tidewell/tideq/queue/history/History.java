package com.tidewell.tideq.queue.history;

import com.tidewell.tideq.api.metrics.Period;
import com.tidewell.tideq.api.metrics.Sample;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * One replica's frames. The leader makes one a minute, and replicas copy from each other those that
 * they lack. So a frame lasts while any replica that has it runs. It belongs to the shard's loop.
 *
 * <p>Invariant: the frames are in order, and no two overlap. So nothing is counted twice, though
 * replicas merge their frames at different times.
 */
public final class History {
  private static final long KEPT_MILLIS = Duration.ofDays(1).toMillis();
  private static final int MOST_FRAMES = 240;

  /** Fewer would make no chart, so the oldest is dropped instead. */
  private static final int FEWEST_MERGED_FRAMES = 12;

  /** A frame of this age may be twice as long as a new one. */
  private static final long DOUBLING_AGE_MILLIS = Duration.ofMinutes(30).toMillis();

  /** A frame that ends further ahead than this was dated by a wrong clock. */
  private static final long SKEW_MILLIS = Duration.ofMinutes(1).toMillis();

  private final List<Frame> frames = new ArrayList<>();

  /** What has been dropped for lack of room must not be copied again. */
  private long droppedThroughMillis = Long.MIN_VALUE;

  /**
   * Takes a frame that this replica has made, in the place of any that a clock has put in its way.
   */
  public void record(Frame frame) {
    frames.removeIf(other -> other.period().overlapMillis(frame.period()) > 0);
    adopt(frame);
  }

  /** Takes another replica's frame, if it fills a gap. */
  public void adopt(Frame frame) {
    if (frames.stream().anyMatch(other -> other.period().overlapMillis(frame.period()) > 0)) return;
    frames.add(frame);
    frames.sort(Comparator.comparingLong(each -> each.period().startMillis()));
  }

  /** The oldest first. */
  public List<Sample> of(long subject) {
    return frames.stream().map(frame -> frame.of(subject)).toList();
  }

  /** The periods for which it would take frames. */
  public List<Period> gaps(long wallMillis) {
    var gaps = new ArrayList<Period>();
    long fromMillis = Math.max(wallMillis - KEPT_MILLIS, droppedThroughMillis);
    for (var frame : frames) {
      if (frame.period().startMillis() > fromMillis)
        gaps.add(new Period(fromMillis, frame.period().startMillis(), 1));
      fromMillis = Math.max(fromMillis, frame.period().endMillis());
    }
    gaps.add(new Period(fromMillis, wallMillis + SKEW_MILLIS, 1));
    return gaps;
  }

  /** The newest frames within those gaps, until they have so many bytes. */
  public List<Frame> within(List<Period> gaps, long enoughBytes) {
    var found = new ArrayList<Frame>();
    long bytes = 0;
    for (var frame : frames.reversed()) {
      if (bytes >= enoughBytes) break;
      if (gaps.stream().noneMatch(gap -> gap.contains(frame.period()))) continue;
      found.add(frame);
      bytes += frame.heapBytes();
    }
    return found;
  }

  public long heapBytes() {
    return frames.stream().mapToLong(Frame::heapBytes).sum();
  }

  /** Takes one step toward fitting into that much memory. Returns false if none was needed. */
  public boolean shrink(long limitBytes, long wallMillis) {
    var kept = new Period(wallMillis - KEPT_MILLIS, wallMillis + SKEW_MILLIS, 1);
    frames.removeIf(frame -> !kept.contains(frame.period()));
    droppedThroughMillis = Math.min(droppedThroughMillis, kept.endMillis());
    if (frames.size() <= MOST_FRAMES && heapBytes() <= limitBytes) return false;
    if (frames.size() <= FEWEST_MERGED_FRAMES) {
      droppedThroughMillis = frames.removeFirst().period().endMillis();
    } else {
      int first = shortestPairForItsAge(kept.endMillis());
      frames.set(first, frames.get(first).through(frames.remove(first + 1)));
    }
    return true;
  }

  /** A gap counts toward a pair's length, so an outage shows until its neighbours are as long. */
  private int shortestPairForItsAge(long latestMillis) {
    int best = 0;
    double least = Double.MAX_VALUE;
    for (int i = 0; i + 1 < frames.size(); i++) {
      var both = frames.get(i).period().through(frames.get(i + 1).period());
      double length =
          (double) (both.endMillis() - both.startMillis())
              / (latestMillis - both.endMillis() + DOUBLING_AGE_MILLIS);
      if (length < least) {
        least = length;
        best = i;
      }
    }
    return best;
  }
}
