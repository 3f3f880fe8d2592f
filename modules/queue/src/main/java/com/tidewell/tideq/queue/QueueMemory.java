package com.tidewell.tideq.queue;

import com.tidewell.tideq.base.FairShare;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;

/**
 * The heap that all queues on a node take beyond their fixed cost, by tenant. No charge is refused,
 * since a replica must follow what is committed: {@link Admission} stops the calls that would add
 * to it. Any loop may use it.
 */
public final class QueueMemory {
  /** What {@code accountOf} gives for a subject that this node does not know yet. */
  public static final long NO_ACCOUNT = -1;

  /** Charges are rounded up to this, so that few changes reach the shared counters. */
  private static final int STEP_BYTES = 512;

  /** How far a tenant may be over its share. The steps leave each remedy time to work. */
  enum Margin {
    /** A leader refuses what would take more. */
    NONE(1),
    /** A follower asks its leader to. */
    NARROW(2),
    /** A view does without what it can spare. Only data that no budget has limited gets here. */
    WIDE(8);

    private final int factor;

    Margin(int factor) {
      this.factor = factor;
    }
  }

  private final long limitBytes;
  private final LongUnaryOperator accountOf;
  private final AtomicLong usedBytes = new AtomicLong();
  private final Map<Long, Long> bytesByAccount = new ConcurrentHashMap<>();

  /** Takes what gives a subject's account, on any loop. */
  public QueueMemory(long limitBytes, LongUnaryOperator accountOf) {
    this.limitBytes = limitBytes;
    this.accountOf = accountOf;
  }

  public long limitBytes() {
    return limitBytes;
  }

  public long usedBytes() {
    return usedBytes.get();
  }

  Charge newCharge(long subject) {
    return new Charge(subject);
  }

  boolean isWithinShare(long account, Margin margin) {
    long held = bytesByAccount.getOrDefault(account, 0L);
    return FairShare.admits(held / margin.factor, usedBytes(), limitBytes);
  }

  private void add(long account, long bytes) {
    if (bytes == 0) return;
    usedBytes.addAndGet(bytes);
    bytesByAccount.merge(account, bytes, (held, more) -> held + more == 0 ? null : held + more);
  }

  /** What one structure of one queue takes. It belongs to the queue's loop. */
  final class Charge {
    private final long subject;
    private long account = NO_ACCOUNT;
    private long bytes;

    private Charge(long subject) {
      this.subject = subject;
    }

    long bytes() {
      return bytes;
    }

    void set(long heapBytes) {
      long next = Math.ceilDiv(heapBytes, STEP_BYTES) * STEP_BYTES;
      if (next == bytes) return;
      add(account(), next - bytes);
      bytes = next;
    }

    /** While all tenants together hold less than one may, nobody's share is looked up. */
    boolean isWithinShare(Margin margin) {
      long used = usedBytes();
      return FairShare.admits(used, used, limitBytes)
          || QueueMemory.this.isWithinShare(account(), margin);
    }

    long account() {
      if (account == NO_ACCOUNT) {
        account = accountOf.applyAsLong(subject);
        if (account != NO_ACCOUNT) {
          add(NO_ACCOUNT, -bytes);
          add(account, bytes);
        }
      }
      return account;
    }
  }
}
