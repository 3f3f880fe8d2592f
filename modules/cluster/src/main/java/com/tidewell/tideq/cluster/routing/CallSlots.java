package com.tidewell.tideq.cluster.routing;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The slots of one route. An answer names its call's slot, so finding it takes no search. */
final class CallSlots {
  private static final int KEPT_WHEN_IDLE = 64;

  /** A spare call is dropped once it has not been needed for this many ticks. */
  private static final int SPARE_TICKS = 10;

  private final IntFunction<PendingCall> factory;
  private final ArrayList<@Nullable PendingCall> slots = new ArrayList<>();

  /** The one freed last is taken first, since it is the likeliest to be in the cache. */
  private final IntArrayList free = new IntArrayList();

  /** So many at the bottom of {@link #free} have not been taken in the last {@link #ticks}. */
  private int unneeded;

  private int ticks;

  CallSlots(IntFunction<PendingCall> factory) {
    this.factory = factory;
  }

  int size() {
    return slots.size() - free.size();
  }

  boolean isEmpty() {
    return size() == 0;
  }

  PendingCall take() {
    if (free.isEmpty()) {
      free.add(slots.size());
      slots.add(null);
    }
    int slot = free.popInt();
    unneeded = Math.min(unneeded, free.size());
    var call = slots.get(slot);
    if (call == null) {
      call = factory.apply(slot);
      slots.set(slot, call);
    }
    return call;
  }

  /** The object will hold another call, so its ticket must be spent by then. */
  void recycle(PendingCall call) {
    free.add(call.slot);
  }

  /** Frees the slot, but not its object, which others may still refer to. */
  void abandon(PendingCall call) {
    slots.set(call.slot, null);
    free.add(call.slot);
  }

  @Nullable PendingCall find(int slot, long id) {
    var call = slot >= 0 && slot < slots.size() ? slots.get(slot) : null;
    return call != null && call.isHeld && call.id == id ? call : null;
  }

  /** The held calls that pass the test, the oldest first. */
  List<PendingCall> select(Predicate<PendingCall> test) {
    var selected = new ArrayList<PendingCall>();
    for (var call : slots) {
      if (call != null && call.isHeld && test.test(call)) selected.add(call);
    }
    selected.sort(Comparator.comparingLong(call -> call.id));
    return selected;
  }

  /**
   * Lets go of the slots of a past burst. Call it at every tick: a route with long polls may never
   * be empty, and no budget is charged for its spares.
   */
  void trim() {
    if (isEmpty() && slots.size() > KEPT_WHEN_IDLE) {
      slots.clear();
      slots.trimToSize();
      free.clear();
      free.trim();
      unneeded = 0;
    } else if (++ticks >= SPARE_TICKS) {
      for (int i = 0; i < unneeded - KEPT_WHEN_IDLE; i++) slots.set(free.getInt(i), null);
      unneeded = free.size();
      ticks = 0;
    }
  }
}
