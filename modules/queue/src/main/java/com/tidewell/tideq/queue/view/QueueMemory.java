package com.tidewell.tideq.queue.view;

import com.google.common.collect.MapMaker;
import com.tidewell.tideq.base.FairShare;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;

/**
 * The heap that all queues on a node take beyond their fixed cost, by tenant. No charge is refused,
 * since a replica must follow what is committed: {@code MemoryAdmission} stops the calls that would
 * add to it. Any loop may use it.
 */
public final class QueueMemory {
  /** What {@code accountOf} gives for a subject that this node does not know yet. */
  public static final long NO_ACCOUNT = -1;

  /** Charges are rounded up to this, so that few changes reach the shared counters. */
  private static final int STEP_BYTES = 512;

  /** A tenant has plenty while its share would hold so many times what it has. */
  private static final int PLENTY_FACTOR = 16;

  /** How far a tenant may be over its share. The steps leave each remedy time to work. */
  public enum Margin {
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

  final SieveTables sieveTables;

  private final long limitBytes;
  private final LongUnaryOperator accountOf;
  private final AtomicLong usedBytes = new AtomicLong();

  /** Each charge holds on to its account's counter, so one that is collected was at 0. */
  private final Map<Long, AtomicLong> bytesByAccount = new MapMaker().weakValues().makeMap();

  private final AtomicLong unknownBytes = counterOf(NO_ACCOUNT);

  /** Takes what gives a subject's account, on any loop. */
  public QueueMemory(long limitBytes, LongUnaryOperator accountOf) {
    this.limitBytes = limitBytes;
    this.accountOf = accountOf;
    sieveTables = new SieveTables(limitBytes);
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

  /** Whether all tenants together hold less than one may, so that no share need be looked up. */
  public boolean isAmple() {
    long used = usedBytes();
    return FairShare.admits(used, used, limitBytes);
  }

  public boolean isWithinShare(long account, Margin margin) {
    return admits(counterOf(account).get(), margin);
  }

  private boolean admits(long heldBytes, Margin margin) {
    return FairShare.admits(heldBytes / margin.factor, usedBytes(), limitBytes);
  }

  private AtomicLong counterOf(long account) {
    return bytesByAccount.computeIfAbsent(account, _ -> new AtomicLong());
  }

  /** What one queue takes. It belongs to the queue's loop. */
  public final class Charge {
    private final long subject;
    private long account = NO_ACCOUNT;
    private AtomicLong accountBytes = unknownBytes;
    private long bytes;

    private Charge(long subject) {
      this.subject = subject;
    }

    void set(long heapBytes) {
      long next = Math.ceilDiv(heapBytes, STEP_BYTES) * STEP_BYTES;
      if (next == bytes) return;
      accountBytes().addAndGet(next - bytes);
      usedBytes.addAndGet(next - bytes);
      bytes = next;
    }

    public boolean isWithinShare(Margin margin) {
      return isAmple() || admits(accountBytes().get(), margin);
    }

    /** Whether a view may take what it can do without. A lone tenant may up to 38% of the limit. */
    boolean hasPlenty() {
      return admits(accountBytes().get() * PLENTY_FACTOR, Margin.NONE);
    }

    public long account() {
      if (account == NO_ACCOUNT) {
        account = accountOf.applyAsLong(subject);
        if (account != NO_ACCOUNT) {
          accountBytes.addAndGet(-bytes);
          accountBytes = counterOf(account);
          accountBytes.addAndGet(bytes);
        }
      }
      return account;
    }

    private AtomicLong accountBytes() {
      account();
      return accountBytes;
    }
  }
}
