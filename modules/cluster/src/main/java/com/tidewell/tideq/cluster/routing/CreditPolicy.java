package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.base.Loop;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * Divides one shard's room among the routers that are busy with it.
 *
 * <p>It grants twice the room, since a call that has credit spends part of its time on the links.
 * What arrives too soon waits in the {@link CallBacklog}, and the credit falls to nothing as that
 * grows to the size of the room.
 *
 * <p>On a saturated node, more calls under way only make all of them slower. There it grants what
 * the shard answers in a short time, so that the rest wait where tenants take turns.
 */
final class CreditPolicy {
  /** A router counts for one or two such periods after it has said that it is busy. */
  private static final long COUNTED_MILLIS = 1_000;

  /** A shorter queue makes for small batches, and costs goodput. */
  private static final long SATURATED_MILLIS = 200;

  /** A node this busy has work waiting. */
  private static final double SATURATED_LOAD = 0.9;

  private static final long SAMPLE_MILLIS = 100;

  private final Loop loop;
  private final int roomBytes;
  private final CallBacklog backlog;
  private final LongSet counted = new LongOpenHashSet(2);
  private final LongSet busyLately = new LongOpenHashSet(2);
  private int routers;

  // What has been answered since the sample began.
  private long sampleMillis;
  private long sentBytes;
  private long otherBytes;

  // For all routers together.
  private int mostSendBytes = Integer.MAX_VALUE;
  private int mostOtherBytes = Integer.MAX_VALUE;

  CreditPolicy(Loop loop, int roomBytes, CallBacklog backlog) {
    this.loop = loop;
    this.roomBytes = roomBytes;
    this.backlog = backlog;
  }

  void countAsBusy(int node, int lane) {
    if (!busyLately.add(key(node, lane))) return;
    if (routers == 0) loop.schedule(COUNTED_MILLIS, this::recount);
    counted.add(key(node, lane));
    routers = counted.size();
  }

  void answered(boolean isSend, int creditBytes) {
    if (isSend) sentBytes += creditBytes;
    else otherBytes += creditBytes;
  }

  /** Any clock will do, and a jump of it spoils one sample. */
  void grant(int node, int lane, long nowMillis, Credit into) {
    if (Math.abs(nowMillis - sampleMillis) >= SAMPLE_MILLIS) endSample(nowMillis);
    into.sendBytes = share(backlog.sendBytes(), mostSendBytes, Credit.SMALL_SEND_BYTES);
    into.otherBytes = share(backlog.otherBytes(), mostOtherBytes, Credit.SMALL_OTHER_BYTES);
    into.isCounted = routers > 0 && counted.contains(key(node, lane));
    into.hasBacklog = backlog.sendBytes() + backlog.otherBytes() > 0;
  }

  private int share(long waitingBytes, int mostBytes, int smallBytes) {
    int allBytes = 2 * (int) Math.max(0, roomBytes - waitingBytes);
    if (routers <= 1) return Math.min(allBytes, Math.max(smallBytes, mostBytes));
    return Math.min(allBytes / routers, Math.max(smallBytes, mostBytes / routers));
  }

  private void endSample(long nowMillis) {
    boolean isSaturated = loop.load() >= SATURATED_LOAD;
    double part = (double) SATURATED_MILLIS / Math.abs(nowMillis - sampleMillis);
    mostSendBytes = isSaturated ? (int) (part * sentBytes) : Integer.MAX_VALUE;
    mostOtherBytes = isSaturated ? (int) (part * otherBytes) : Integer.MAX_VALUE;
    sampleMillis = nowMillis;
    sentBytes = 0;
    otherBytes = 0;
  }

  private void recount() {
    counted.retainAll(busyLately);
    busyLately.clear();
    routers = counted.size();
    if (routers > 0) loop.schedule(COUNTED_MILLIS, this::recount);
  }

  private static long key(int node, int lane) {
    return (long) node << Integer.SIZE | lane;
  }
}
