package com.tidewell.tideq.wide;

import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.metrics.Sample;
import java.util.List;

/**
 * A queue's last day.
 *
 * @param whole the oldest first. It has levels and rates, but a wide queue's counts are estimates.
 * @param ofParts every part's own samples, whose counts add up to what was counted
 */
public record History(List<Sample> whole, List<Sample> ofParts) {
  public static final History NONE = new History(List.of(), List.of());

  public static History of(List<Reply.Samples> parts) {
    return new History(
        Readings.combine(parts), parts.stream().flatMap(part -> part.samples().stream()).toList());
  }

  /** Without the samples that had ended before then. */
  public History since(long wallMillis) {
    return new History(since(whole, wallMillis), since(ofParts, wallMillis));
  }

  private static List<Sample> since(List<Sample> samples, long wallMillis) {
    return samples.stream().filter(sample -> sample.period().endMillis() >= wallMillis).toList();
  }
}
