package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.base.Loop;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * Divides one shard's room among the routers that are busy with it.
 *
 * <p>It grants twice the room, since a call that has credit spends part of its time on the links.
 * What arrives too soon waits in its loop's {@link ShardAdmission} or its {@link CallBacklog}, and
 * the credit falls to nothing as those grow to the size of the room.
 */
final class CreditPolicy {
  /** A router counts for one or two such periods after it has said that it is busy. */
  private static final long COUNTED_MILLIS = 1_000;

  private final Loop loop;
  private final int roomBytes;
  private final CallBacklog backlog;
  private final ShardAdmission admission;
  private final LongSet counted = new LongOpenHashSet(2);
  private final LongSet busyLately = new LongOpenHashSet(2);
  private int routers;

  CreditPolicy(Loop loop, int roomBytes, CallBacklog backlog, ShardAdmission admission) {
    this.loop = loop;
    this.roomBytes = roomBytes;
    this.backlog = backlog;
    this.admission = admission;
  }

  void countAsBusy(int node, int lane) {
    if (!busyLately.add(key(node, lane))) return;
    if (routers == 0) loop.schedule(COUNTED_MILLIS, this::recount);
    counted.add(key(node, lane));
    routers = counted.size();
  }

  void grant(int node, int lane, Credit into) {
    into.sendBytes = share(backlog.sendBytes() + admission.sendBytes());
    into.otherBytes = share(backlog.otherBytes() + admission.otherBytes());
    into.isCounted = routers > 0 && counted.contains(key(node, lane));
    into.hasBacklog = backlog.sendBytes() + backlog.otherBytes() > 0 || !admission.isEmpty();
  }

  private int share(long waitingBytes) {
    return 2 * (int) Math.max(0, roomBytes - waitingBytes) / Math.max(1, routers);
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
