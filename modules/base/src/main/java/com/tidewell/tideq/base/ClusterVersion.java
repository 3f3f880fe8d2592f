package com.tidewell.tideq.base;

/**
 * Which forms of entries, pages and frames one node may write. Safe for any thread.
 *
 * <p>A build reads every form up to {@link #CURRENT}, whatever is active. So only writers ask.
 * Applying an entry never does, since the replicas of a group turn current at different moments.
 */
public final class ClusterVersion {
  /** That of the last release, beside which this build can serve. */
  public static final int PREVIOUS = 6;

  public static final int CURRENT = 7;

  /** Ends the message of whatever is refused for want of the current version. */
  public static final String REMEDY =
      "That needs the upgrade to be finished: upgrade every node, and run 'tideq upgrade finalize'.";

  private volatile int active;

  public ClusterVersion(int active) {
    Invariant.check(active >= PREVIOUS && active <= CURRENT, "no version %d", active);
    this.active = active;
  }

  public int active() {
    return active;
  }

  /** Turns true once and for good. From then on no byte of this node reaches an earlier build. */
  public boolean isCurrent() {
    return active == CURRENT;
  }

  /** For the node's storage alone, once it has recorded that durably. */
  public void raise() {
    active = CURRENT;
  }
}
