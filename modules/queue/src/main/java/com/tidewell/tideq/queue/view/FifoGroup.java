package com.tidewell.tideq.queue.view;

import com.tidewell.tideq.queue.support.SequenceSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link GroupOrder} knows of one group.
 *
 * <p>Invariant: only older messages take a message's room. So the group's oldest can always be
 * found, however many later ones have records.
 */
final class FifoGroup {
  final long id;

  /** Live messages in rising order: all that have a record, and all up to {@link #knownThrough}. */
  final LongArrayList members = new LongArrayList(2);

  /** Its place among the unblocked groups, or 0. */
  long rank;

  /** The last choice that wanted none of its members. */
  @Nullable LongPredicate passedOverBy;

  /** {@link SequenceSet#NONE}, or where to search again for those up to {@link #lastMet}. */
  private long forgottenAfter = SequenceSet.NONE;

  private long lastMet;

  FifoGroup(long id) {
    this.id = id;
  }

  /** Its oldest member, or {@link SequenceSet#NONE}. */
  long head() {
    return members.isEmpty() ? SequenceSet.NONE : members.getLong(0);
  }

  boolean hasForgotten() {
    return forgottenAfter != SequenceSet.NONE;
  }

  long forgottenAfter() {
    return forgottenAfter;
  }

  long lastMet() {
    return lastMet;
  }

  /** Every live message up to this one is a member, if the queue has been searched so far. */
  long knownThrough(long searchedThrough) {
    return hasForgotten() ? forgottenAfter : Math.max(searchedThrough, lastMet);
  }

  boolean hasRoomFor(long sequence, int remembered) {
    return members.size() < remembered || members.getLong(remembered - 1) >= sequence;
  }

  void add(long sequence) {
    int place = Arrays.binarySearch(members.elements(), 0, members.size(), sequence);
    if (place >= 0) return;
    members.add(-place - 1, sequence);
    passedOverBy = null;
  }

  /** It has that message, and perhaps others between it and where the queue's search has got to. */
  void meet(long sequence, long searchedThrough) {
    long known = knownThrough(searchedThrough);
    if (known < sequence) forgottenAfter = known;
    lastMet = Math.max(lastMet, sequence);
    passedOverBy = null;
  }

  void knowThrough(long sequence) {
    forgottenAfter = sequence >= lastMet ? SequenceSet.NONE : Math.max(forgottenAfter, sequence);
    passedOverBy = null;
  }

  long memberBytes() {
    return (long) members.elements().length * Long.BYTES;
  }
}
