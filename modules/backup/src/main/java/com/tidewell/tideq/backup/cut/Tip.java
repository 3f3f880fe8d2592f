package com.tidewell.tideq.backup.cut;

import com.tidewell.tideq.backup.archive.Manifest;
import com.tidewell.tideq.backup.archive.Part;
import java.util.SortedMap;
import java.util.TreeMap;

/** The end of the chain, as one leader of the catalog knows it. It belongs to the home loop. */
final class Tip {
  /** By group, what the next cut builds on. A round adds to them, even if it then fails. */
  final SortedMap<Integer, Part> parts = new TreeMap<>();

  /** The time of the newest cut that it has stored or read, or -1. */
  long cutMillis = -1;

  /** That of the newest with a list of purges, or -1. */
  long listedMillis = -1;

  /** The time of the last round that came to upload. These rise, whatever the clocks do. */
  long triedMillis = -1;

  /** Whether the parts are known to be of this cluster's past. Until then nothing is written. */
  boolean isOwn = true;

  /** For a cut that another leader has stored. */
  void adopt(Manifest cut, boolean isClaimed) {
    parts.clear();
    cut.parts().forEach(part -> parts.put(part.group(), part));
    cutMillis = cut.timeMillis();
    listedMillis = cut.listedMillis();
    isOwn = isClaimed || parts.isEmpty();
  }
}
