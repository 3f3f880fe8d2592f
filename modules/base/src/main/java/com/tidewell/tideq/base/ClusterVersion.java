package com.tidewell.tideq.base;

/**
 * Which forms of entries, pages and frames one node may write. Safe for any thread.
 *
 * <p>A build reads every form up to {@link #CURRENT}, whatever is active. So only writers ask, each
 * for the version that brought its form. Applying an entry never does, since the replicas of a
 * group are raised at different moments.
 */
public final class ClusterVersion {
  /**
   * That of a node which has yet to learn its cluster's, since its disk was empty or has been
   * migrated. It writes the forms of {@link #V9}, and raises nobody. Every build since 0.2.0 takes
   * this number from an empty disk's greeting.
   */
  public static final int NONE = 6;

  /** That of 0.4.0, and the oldest whose forms this build writes. */
  public static final int V9 = 9;

  /** That of 0.4.1. */
  public static final int V10 = 10;

  /** The newest that this build knows. No form is gated on it, since the next release moves it. */
  public static final int CURRENT = V10;

  /** Ends the message of whatever is refused for want of a later version. */
  public static final String REMEDY =
      "That needs the upgrade to be finished: upgrade every node, and run 'tideq upgrade finalize'.";

  private volatile int active;

  public ClusterVersion(int active) {
    Invariant.check(active == NONE || isKnown(active), "no version %d", active);
    this.active = active;
  }

  public int active() {
    return active;
  }

  /** Turns true for good. From then on no byte of this node reaches a build that lacks it. */
  public boolean atLeast(int version) {
    return active >= version;
  }

  /** For the node's storage alone, once it has recorded that durably. */
  public void raiseTo(int version) {
    Invariant.check(
        version > active && isKnown(version), "no way from version %d to %d", active, version);
    active = version;
  }

  private static boolean isKnown(int version) {
    return version >= V9 && version <= CURRENT;
  }
}
