package com.tidewell.tideq.bench;

/** The IDs in the labels of a queue that parts share: each part has a range of its own. */
final class Labels {
  /** Each needs one of the keys that a tenant may have. */
  static final int MOST_PARTS = 100;

  private static final int OWN_BITS = 36;

  private Labels() {}

  static long firstId(Options options) {
    return options.sharesQueue() ? (options.part.number() - 1L) << OWN_BITS : 0;
  }

  static boolean isOwn(Options options, long id) {
    return !options.sharesQueue() || id >> OWN_BITS == options.part.number() - 1;
  }

  /** Small enough to be added up, exactly, by anything that reads JSON. */
  static long checksum(long id) {
    return Seeds.mix(0, id) & 0xFFFF;
  }
}
