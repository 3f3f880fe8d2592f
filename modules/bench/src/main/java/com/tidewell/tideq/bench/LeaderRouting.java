package com.tidewell.tideq.bench;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Routes as deploy/haproxy.cfg does: a call goes to the node that its queue's answers named last,
 * unless that node has fallen silent. Nodes are known by their index in {@link Nodes}. All threads
 * share it.
 */
final class LeaderRouting {
  /** Spares the threads a shared write for each answer. */
  private static final long PRECISION_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final List<Integer> ids;
  private final long silenceNanos;
  private final Map<String, Integer> leaders = new ConcurrentHashMap<>();
  private final AtomicLongArray answeredNanos;

  LeaderRouting(List<Integer> ids, long silenceMillis, long nowNanos) {
    silenceNanos = TimeUnit.MILLISECONDS.toNanos(silenceMillis);
    this.ids = ids;
    answeredNanos = new AtomicLongArray(ids.size());
    for (int node = 0; node < ids.size(); node++) answeredNanos.set(node, nowNanos - silenceNanos);
  }

  /** Gives {@link Nodes#NONE} if any node will do. */
  int nodeFor(String queueUrl, long nowNanos) {
    Integer node = leaders.get(queueUrl);
    if (node == null || nowNanos - answeredNanos.get(node) >= silenceNanos) return Nodes.NONE;
    return node;
  }

  void succeededAt(int node, long nowNanos) {
    if (nowNanos - answeredNanos.get(node) >= PRECISION_NANOS) answeredNanos.set(node, nowNanos);
  }

  /** An ID that is not one of the pool's, such as 0, leaves the queue with no leader. */
  void named(String queueUrl, int id) {
    int node = ids.indexOf(id);
    if (node < 0) leaders.remove(queueUrl);
    else leaders.put(queueUrl, node);
  }
}
