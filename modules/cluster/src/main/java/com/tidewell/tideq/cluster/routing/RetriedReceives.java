package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The highest attempt numbers of the receives that clients have retried lately on one shard. */
final class RetriedReceives {
  private static final int MOST = 1_024;

  /** Older ones are not worth passing on: an SDK's call is over by then. */
  private static final long PASSED_ON_MILLIS = 1000L * AttemptTag.LOCK_OUT_SECONDS;

  /** What one replica tells another. An age lets that one keep the newest of both. */
  record Retry(long callKey, int number, long ageMillis) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.fixed64(callKey).number(number).number(ageMillis);
    }

    static Retry decode(Decoder in) {
      return new Retry(in.fixed64(), in.smallNumber(), in.number());
    }
  }

  private record Noted(long callKey, int number, long atMillis) {}

  /** The oldest first. */
  private final Long2ObjectLinkedOpenHashMap<Noted> byCall = new Long2ObjectLinkedOpenHashMap<>();

  /** 0 if no retry of that call is known. */
  int numberOf(long callKey) {
    var noted = byCall.isEmpty() ? null : byCall.get(callKey);
    return noted == null ? 0 : noted.number;
  }

  void note(long callKey, int number, long atMillis) {
    byCall.putAndMoveToLast(
        callKey, new Noted(callKey, Math.max(number, numberOf(callKey)), atMillis));
    if (byCall.size() > MOST) byCall.removeFirst();
  }

  List<Retry> recent(long nowMillis) {
    return byCall.values().stream()
        .map(noted ->
            new Retry(noted.callKey, noted.number, Math.max(0, nowMillis - noted.atMillis)))
        .filter(retry -> retry.ageMillis <= PASSED_ON_MILLIS)
        .toList();
  }

  void merge(List<Retry> told, long nowMillis) {
    var all = new ArrayList<>(byCall.values());
    for (var retry : told)
      all.add(new Noted(retry.callKey, retry.number, nowMillis - retry.ageMillis));
    all.sort(Comparator.comparingLong(Noted::atMillis));
    byCall.clear();
    for (var noted : all) note(noted.callKey, noted.number, noted.atMillis);
  }
}
