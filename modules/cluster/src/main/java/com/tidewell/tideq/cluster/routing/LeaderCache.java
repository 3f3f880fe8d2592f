package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.base.CallLimits;

/** What one router believes about who leads one shard, and how to reach it. */
final class LeaderCache {
  static final long NEVER = Long.MIN_VALUE / 2;

  /** A deposed leader has stepped down by then, so whoever says that it leads may be believed. */
  private static final long CLAIM_MILLIS = 2_000;

  /** An older time leaves too little of a deadline to be worth sending a call with. */
  private static final long TIME_FRESH_MILLIS = CallLimits.LIFE_MILLIS * 4 / 7;

  /** Longer than most elections take, so that a leader that is relayed to is mostly alive. */
  private static final long RELAY_AFTER_MILLIS = 700;

  /** 0 while unknown. */
  int node;

  /** 0, or a node that passes messages on because the leader cannot be reached from here. */
  int via;

  long term;

  /** Rises whenever the attempts under way must be taken for lost. */
  int epoch;

  /** The log times that a leader reported last. */
  long streamMillis;

  long stateMillis;
  long heardMillis = NEVER;

  /** When it last said that calls wait there, or an answer was merely late. */
  long lateMillis = NEVER;

  /** What a leader granted last. */
  final Credit credit = new Credit();

  /** The most that the leader has reported. See {@link Beacon#dismissals}. */
  private int dismissals;

  /** When the leader, or another node that follows one, was last heard with no relay. */
  private long directMillis = NEVER;

  /** When the first probe was sent that no leader has answered. */
  private long unansweredMillis = NEVER;

  boolean isUsable(long nowMillis) {
    return node != 0 && nowMillis - heardMillis < TIME_FRESH_MILLIS;
  }

  /** The peer that calls go to first. */
  int firstHop() {
    return via != 0 ? via : node;
  }

  void probed(long nowMillis) {
    if (unansweredMillis == NEVER) unansweredMillis = nowMillis;
  }

  void stopProbing() {
    unansweredMillis = NEVER;
  }

  /** For how long probes have gone without a leader's answer. */
  long ignoredMillis(long nowMillis) {
    return unansweredMillis == NEVER ? 0 : nowMillis - unansweredMillis;
  }

  /** Whether no replica that answers probes could be the relay. */
  boolean isCutFromAll(long nowMillis) {
    return Math.min(ignoredMillis(nowMillis), nowMillis - directMillis) > RELAY_AFTER_MILLIS;
  }

  /** Takes a node's word that it leads, unless a later term is known. */
  void claimed(Beacon beacon, long nowMillis) {
    if (beacon.term < term && nowMillis - heardMillis < CLAIM_MILLIS) return;
    boolean isNewWay = beacon.via != 0 && beacon.via != via && isCutFromAll(nowMillis);
    if (beacon.term != term || beacon.sender != node || isNewWay) {
      redirect(beacon.sender, beacon.via);
      dismissals = beacon.dismissals;
    } else if (beacon.dismissals > dismissals) {
      dismissals = beacon.dismissals;
      epoch++;
    }
    if (beacon.via == 0) {
      via = 0;
      directMillis = nowMillis;
    }
    term = beacon.term;
    streamMillis = beacon.streamMillis;
    stateMillis = beacon.stateMillis;
    credit.copyFrom(beacon.credit);
    if (credit.hasBacklog) lateMillis = nowMillis;
    heardMillis = nowMillis;
    unansweredMillis = NEVER;
  }

  /** Takes the word of a node that does not lead. */
  void disclaimed(Beacon beacon, long nowMillis, int self) {
    boolean isWayToLeader = beacon.via == 0 && beacon.leader != 0 && beacon.sender != self;
    if (isWayToLeader) directMillis = nowMillis;
    if (beacon.term < term) return;
    boolean isNewWay = beacon.sender != via || beacon.leader != node;
    boolean canRelay = isWayToLeader && beacon.leader != self && isNewWay;
    if (beacon.sender == node) {
      redirect(0, 0);
    } else if (canRelay && ignoredMillis(nowMillis) > RELAY_AFTER_MILLIS) {
      redirect(beacon.leader, beacon.sender);
      unansweredMillis = nowMillis;
    }
  }

  void linkLost(int peer) {
    if (peer == firstHop()) redirect(0, 0);
  }

  private void redirect(int leader, int relay) {
    node = leader;
    via = relay;
    epoch++;
  }
}
