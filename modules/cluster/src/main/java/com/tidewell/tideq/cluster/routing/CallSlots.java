package com.tidewell.tideq.cluster.routing;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One router's slots. An answer names its call's slot, so finding it takes no search. All routes
 * share them, so that the next call gets the one that the last answer has left in the cache.
 */
final class CallSlots {
  private static final int KEPT_WHEN_IDLE = 64;

  /** A spare call is dropped once it has not been needed for this many ticks. */
  private static final int SPARE_TICKS = 10;

  private static final Comparator<PendingCall> OLDEST_FIRST =
      Comparator.<PendingCall>comparingLong(call -> call.startMillis)
          .thenComparingLong(call -> call.id);

  private final IntFunction<PendingCall> factory;
  private @Nullable PendingCall[] slots = new PendingCall[KEPT_WHEN_IDLE];

  /** Whose call each slot held last. A route finds its own here, and touches no others. */
  private int[] shards = new int[KEPT_WHEN_IDLE];

  private int usedSlots;

  /** The slots below {@link #usedSlots} that have no object. */
  private final IntArrayList vacant = new IntArrayList();

  /** The one freed last. The others are linked behind it. */
  private @Nullable PendingCall firstSpare;

  private int spares;

  /** There have been at least so many spares all through the last {@link #ticks}. */
  private int unneeded;

  private int ticks;

  CallSlots(IntFunction<PendingCall> factory) {
    this.factory = factory;
  }

  PendingCall take(int shard) {
    var call = firstSpare;
    if (call == null) {
      call = make();
    } else {
      firstSpare = call.next;
      call.next = null;
      unneeded = Math.min(unneeded, --spares);
    }
    shards[call.slot] = shard;
    return call;
  }

  /** The object will hold another call, so its ticket must be spent by then. */
  void recycle(PendingCall call) {
    call.next = firstSpare;
    firstSpare = call;
    spares++;
  }

  /** Frees the slot, but not its object, which others may still refer to. */
  void abandon(PendingCall call) {
    slots[call.slot] = null;
    vacant.add(call.slot);
  }

  @Nullable PendingCall find(int slot, long id) {
    var call = slot >= 0 && slot < usedSlots ? slots[slot] : null;
    return call != null && call.isHeld && call.id == id ? call : null;
  }

  /** The shard's held calls that pass the test, the oldest first. */
  List<PendingCall> select(int shard, Predicate<PendingCall> test) {
    var selected = new ArrayList<PendingCall>();
    for (int slot = 0; slot < usedSlots; slot++) {
      var call = shards[slot] == shard ? slots[slot] : null;
      if (call != null && call.isHeld && test.test(call)) selected.add(call);
    }
    selected.sort(OLDEST_FIRST);
    return selected;
  }

  /**
   * Lets go of the slots of a past burst. Call it at every tick: a router with long polls may never
   * be empty, and no budget is charged for its spares.
   */
  void trim() {
    if (usedSlots == spares + vacant.size() && usedSlots > KEPT_WHEN_IDLE) {
      dropSpares(spares);
      slots = new PendingCall[KEPT_WHEN_IDLE];
      shards = new int[KEPT_WHEN_IDLE];
      usedSlots = 0;
      vacant.clear();
      vacant.trim();
    } else if (++ticks >= SPARE_TICKS) {
      dropSpares(Math.max(0, unneeded - KEPT_WHEN_IDLE));
    }
  }

  private void dropSpares(int count) {
    for (int i = 0; i < count && firstSpare != null; i++) {
      var call = firstSpare;
      firstSpare = call.next;
      abandon(call);
    }
    spares -= count;
    unneeded = spares;
    ticks = 0;
  }

  private PendingCall make() {
    int slot = vacant.isEmpty() ? usedSlots++ : vacant.popInt();
    if (slot == slots.length) {
      slots = Arrays.copyOf(slots, 2 * slot);
      shards = Arrays.copyOf(shards, 2 * slot);
    }
    var call = factory.apply(slot);
    slots[slot] = call;
    return call;
  }
}
