package com.tidewell.tideq.queue.support;

/**
 * The sizes past which a view keeps its messages in another way. No answer's truth depends on them,
 * so a test shrinks them to get there with few messages.
 *
 * @param window how many messages take only a bit each; at most 64
 * @param blockBits 2 to this power neighbours share a deadline. They should lie in one page of
 *     either store.
 * @param remembered how many waiting messages a FIFO group knows; at least a receive's 10, to fill
 *     one from a single group
 * @param waitingGroups a search for more of one FIFO group stops once so many wait. That bounds
 *     their memory, and leaves work for as many workers.
 * @param soughtGroups how many FIFO groups behind a delay one pass over the tags sorts
 * @param sieveSteps how many tags such a pass reads in one turn
 * @param noisyGroups how many groups of a fair queue can have a lane. A group gets one if it comes
 *     up again before so many others have.
 * @param unusedPicks how many picks that were given up a fair queue keeps by number
 */
public record ViewCaps(
    int window,
    int blockBits,
    int remembered,
    int waitingGroups,
    int soughtGroups,
    int sieveSteps,
    int noisyGroups,
    int unusedPicks) {
  public static final ViewCaps DEFAULT =
      new ViewCaps(Long.SIZE, 5, 32, 128, 3 << 17, 8192, 128, 64);
}
