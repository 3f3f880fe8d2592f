package com.tidewell.tideq.cluster.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.topic.Topics;

/**
 * A set of things that one entry's settings tell the calls of other queues. A pending entry holds
 * those that it alters, so such a call need wait for no other change.
 *
 * <p>It is a Bloom filter, to stay one number however many pending changes overwrite each other. A
 * lone tie is taken for another about once in 370,000, and 60 match most others. That costs a wait.
 */
public record Ties(long bits) {
  static final Ties NONE = new Ties(0);

  private static final int WIDTH = 56;
  private static final int BITS_PER_TIE = 4;

  /** Which topics deliver to which of the account's queues. */
  public static Ties subscriptionsOf(long account) {
    return one("subscriptions:" + account);
  }

  /** Which queues send their dead letters to that one. */
  public static Ties sourcesOf(QueueName target) {
    return one("sources:" + target.account() + ":" + target.name());
  }

  /** Which queues may begin to. */
  public static Ties allowedSourcesOf(QueueName target) {
    return one("allowed:" + target.account() + ":" + target.name());
  }

  /** Those that differ between two versions of a queue or a topic. */
  static Ties between(Queue former, Queue later) {
    var before = former.settings();
    var after = later.settings();
    var ties = NONE;
    if (!before.deadLetterQueue().equals(after.deadLetterQueue()))
      ties = sourcesOfTarget(former).and(sourcesOfTarget(later));
    if (!allowPolicy(before).equals(allowPolicy(after)))
      ties = ties.and(allowedSourcesOf(QueueName.of(later)));
    for (String key :
        Sets.symmetricDifference(
            Topics.subscriptions(before).keySet(), Topics.subscriptions(after).keySet()))
      ties = ties.and(subscriptionsOf(Topics.subscriberAccount(key)));
    return ties;
  }

  public boolean mayInclude(Ties others) {
    return (bits & others.bits) == others.bits;
  }

  Ties and(Ties others) {
    return new Ties(bits | others.bits);
  }

  private static Ties sourcesOfTarget(Queue source) {
    String target = source.settings().deadLetterQueue();
    return target.isEmpty() ? NONE : sourcesOf(new QueueName(source.account(), target));
  }

  private static String allowPolicy(QueueSettings settings) {
    return settings.documents().getOrDefault(QueueSettings.REDRIVE_ALLOW_POLICY, "");
  }

  /** Entries store these bits, so the hash must never change. */
  private static Ties one(String tie) {
    long bits = 0;
    for (int seed = 0; Long.bitCount(bits) < BITS_PER_TIE; seed++) {
      int hash = Hashing.murmur3_32_fixed(seed).hashString(tie, UTF_8).asInt();
      bits |= 1L << Math.floorMod(hash, WIDTH);
    }
    return new Ties(bits);
  }
}
