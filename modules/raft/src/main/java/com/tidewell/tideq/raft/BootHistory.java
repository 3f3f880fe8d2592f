package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The runs of this node that its disk remembers, and where the log of each ended. */
final class BootHistory implements Encodable {
  /** A peer that remembers an older run than these causes a needless suspicion, and no harm. */
  private static final int MAX_BOOTS = 256;

  /** The end of the current run, which only the next one can know. */
  private static final long OPEN = Long.MAX_VALUE;

  private static final long FORGIVEN = Long.MAX_VALUE - 1;

  private final LinkedHashMap<Long, Long> ends = new LinkedHashMap<>();

  BootHistory(@Nullable Decoder saved, long recoveredAddress, long newBoot) {
    if (saved != null) {
      for (var end : saved.list(Sighting::decode)) {
        put(end.boot(), end.address() == OPEN ? recoveredAddress : end.address());
      }
    }
    put(newBoot, OPEN);
  }

  boolean contains(Sighting sighting) {
    return sighting.address() <= ends.getOrDefault(sighting.boot(), -1L);
  }

  /** Notes that whatever that run promised has been made good by a suspicion. */
  void forgive(Sighting sighting) {
    put(sighting.boot(), FORGIVEN);
  }

  @Override
  public void encode(Encoder out) {
    out.list(ends.entrySet(), (o, end) -> o.value(new Sighting(end.getKey(), end.getValue())));
  }

  private void put(long boot, long end) {
    ends.putLast(boot, end);
    if (ends.size() > MAX_BOOTS) ends.pollFirstEntry();
  }
}
