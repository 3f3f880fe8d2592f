package com.tidewell.tideq.queue.topic;

import com.google.common.hash.Hashing;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.topic.Addressee;
import com.tidewell.tideq.api.topic.Publication;
import com.tidewell.tideq.queue.store.MoveId;
import org.jspecify.annotations.Nullable;

/**
 * Which copies a {@link Lane} carries: those that are addressed to one queue, and go to that queue
 * or, by a detour, to their fallback. The target is as the publications name it, though a later
 * queue of its name may have taken its place. So a queue can be its own fallback.
 *
 * @param targetName the hash of a detour's fallback, or else 0
 */
record Way(Part addressee, Part target, long targetName) {
  /** Above every subject. */
  private static final long DETOUR_BIT = 1L << 62;

  static Way to(Part queue) {
    return new Way(queue, queue, 0);
  }

  boolean isDetour() {
    return targetName != 0;
  }

  /** Null unless the publication has a copy that goes this way. */
  @Nullable Addressee takerOf(Publication publication) {
    var found = publication.find(addressee.subject());
    var taker = found != null && isDetour() ? found.fallback() : found;
    return taker != null && taker.part().equals(target) && taker.nameHash() == targetName
        ? taker
        : null;
  }

  /**
   * The source as which the target knows this way. A target keeps only the highest number from
   * each, and a detour's are older than what the topic has sent it by other ways.
   */
  Part sourceFor(Part topic) {
    return isDetour() ? new Part(topic.shard(), DETOUR_BIT | (hash(topic) >>> 2)) : topic;
  }

  /** What the copy of that publication is known by, in all its moves. */
  long identityOf(Part topic, long serial) {
    return MoveId.identityOfCopy(new Part(topic.shard(), hash(topic)), serial);
  }

  private long hash(Part topic) {
    return Hashing.farmHashFingerprint64()
        .newHasher()
        .putLong(topic.subject())
        .putLong(addressee.subject())
        .putLong(target.subject())
        .putLong(targetName)
        .hash()
        .asLong();
  }
}
