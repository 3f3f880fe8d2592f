package com.tidewell.tideq.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.tidewell.tideq.base.Prefetchable;
import java.util.Arrays;

/**
 * What a call on messages needs of a {@link Queue}, in one object. The queue itself is a dozen, and
 * each would be a cache miss.
 */
public final class QueueRoute implements Prefetchable {
  private static final long MIXER = 0x9E3779B97F4A7C15L;

  private final Queue queue;
  private final byte[] name;
  private final long id;
  private final long account;
  private final long version;
  private final long firstSubject;
  private final int firstShard;
  private final int visibilitySeconds;
  private final int maxMessageBytes;
  private final int delaySeconds;
  private final int waitSeconds;
  private final int width;
  private final boolean fifo;
  private final boolean hasDocuments;
  private final boolean wasWidened;

  /** Any thread may set it. One that misses that only looks again. */
  private boolean followsNoDeletion;

  /** The same holds for these bits. */
  private int clearedForOwner;

  public QueueRoute(Queue queue) {
    this.queue = queue;
    name = queue.name().getBytes(UTF_8);
    id = queue.id();
    account = queue.account();
    version = queue.version();
    firstSubject = queue.parts().getFirst().subject();
    firstShard = queue.parts().getFirst().shard();
    width = queue.parts().size();
    wasWidened = !queue.formerWidths().isEmpty();
    var settings = queue.settings();
    visibilitySeconds = settings.visibilitySeconds();
    maxMessageBytes = settings.maxMessageBytes();
    delaySeconds = settings.delaySeconds();
    waitSeconds = settings.waitSeconds();
    fifo = settings.rules().fifo();
    hasDocuments = !settings.documents().isEmpty();
  }

  /** Of an account and a name. */
  public static int hash(long account, byte[] name, int start, int end) {
    long hash = account * MIXER;
    for (int at = start; at < end; at++) hash = 257 * hash + name[at];
    return (int) (((hash ^ hash >>> 32) * MIXER) >>> 32);
  }

  @Override
  public long prefetch() {
    return account + waitSeconds + name.length;
  }

  public Queue queue() {
    return queue;
  }

  public boolean isOf(long owner, byte[] text, int start, int end) {
    return account == owner && Arrays.equals(name, 0, name.length, text, start, end);
  }

  public long id() {
    return id;
  }

  public long account() {
    return account;
  }

  public long version() {
    return version;
  }

  public int width() {
    return width;
  }

  /** Parts are counted from 0. */
  public long subject(int part) {
    return part == 0 ? firstSubject : queue.parts().get(part).subject();
  }

  public int shard(int part) {
    return part == 0 ? firstShard : queue.parts().get(part).shard();
  }

  /** The part that has this subject, or -1. */
  public int partWith(long subject) {
    int part = width - 1;
    while (part >= 0 && subject(part) != subject) part--;
    return part;
  }

  /** As {@link Queue#partFor}, by the low half of the key. */
  public int partFor(long keyLow) {
    return Queue.partIndex(keyLow, width);
  }

  /** Whether it has {@linkplain Queue#formerWidths former widths}. */
  public boolean wasWidened() {
    return wasWidened;
  }

  public boolean isFifo() {
    return fifo;
  }

  /** Whether its name had another queue lately. Once that is over, it looks up nothing. */
  public boolean followsADeletion(Directory directory) {
    if (followsNoDeletion) return false;
    if (directory.lastDeletion(account, queue.name()) != null) return true;
    followsNoDeletion = true;
    return false;
  }

  /** If not, the settings hold no more than this route does. */
  public boolean hasDocuments() {
    return hasDocuments;
  }

  /** Whether the policy was found to let the owner make such calls. The gateway numbers them. */
  public boolean isOwnerCleared(int kindOfCall) {
    return (clearedForOwner & 1 << kindOfCall) != 0;
  }

  public void clearOwner(int kindOfCall) {
    clearedForOwner |= 1 << kindOfCall;
  }

  public int visibilitySeconds() {
    return visibilitySeconds;
  }

  public int maxMessageBytes() {
    return maxMessageBytes;
  }

  public int delaySeconds() {
    return delaySeconds;
  }

  public int waitSeconds() {
    return waitSeconds;
  }
}
