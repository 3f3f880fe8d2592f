package com.tidewell.tideq.stream;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows whether any replica is short of memory for dedup keys. It only decides what this node
 * proposes. What a command does never depends on it, so replicas of any size stay the same.
 */
final class Crowding {
  private static final Logger LOG = LoggerFactory.getLogger(Crowding.class);
  private static final long NOTICE_GAP_MILLIS = 250;

  /** Several gaps, so that one lost or late notice lets nothing through. */
  private static final long NOTICE_LASTS_MILLIS = 2_000;

  private static final long WARNING_GAP_MILLIS = 600_000;

  private final StreamContext context;
  private long peerCrowdedUntilMillis = Long.MIN_VALUE;
  private long nextNoticeMillis = Long.MIN_VALUE;
  private long nextWarningMillis = Long.MIN_VALUE;

  Crowding(StreamContext context) {
    this.context = context;
  }

  boolean hasRoomForSends() {
    if (peerCrowdedUntilMillis != Long.MIN_VALUE) {
      if (context.loop().nowMillis() < peerCrowdedUntilMillis) return false;
      peerCrowdedUntilMillis = Long.MIN_VALUE;
    }
    return context.dedupShare().hasRoomForSends();
  }

  /** Refused sends pass through the log too, so notices go on for as long as sends keep coming. */
  void afterApply() {
    if (context.dedupShare().hasRoomForSends()) return;
    long nowMillis = context.loop().nowMillis();
    if (nowMillis < nextNoticeMillis) return;
    nextNoticeMillis = nowMillis + NOTICE_GAP_MILLIS;
    for (int node : context.otherReplicas(0)) context.send(node, new BodyMessage.Crowded());
    if (nowMillis < nextWarningMillis) return;
    nextWarningMillis = nowMillis + WARNING_GAP_MILLIS;
    LOG.warn(
        "Group {} refuses sends: this node's memory for dedup keys is full. Raise memoryMb.",
        context.group());
  }

  void peerIsCrowded() {
    peerCrowdedUntilMillis = context.loop().nowMillis() + NOTICE_LASTS_MILLIS;
  }
}
