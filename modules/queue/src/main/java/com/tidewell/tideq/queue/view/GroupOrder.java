package com.tidewell.tideq.queue.view;

import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.Tag;
import com.tidewell.tideq.queue.support.SequenceSet;
import com.tidewell.tideq.stream.Stream;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The order of a FIFO queue: a group's messages are delivered from its oldest on, up to the first
 * that is in flight. A receive is filled from one group before it takes the next, since each group
 * that it touches is closed to other workers. No message is delivered for the first time while one
 * of its group is in flight.
 *
 * <p>The stream's tags are searched only as far as receives have needed, so a group is known here
 * only while it has a record or the search has passed one of its messages. A group remembers a few
 * of those. Past them it remembers only where to search again, so a deep backlog costs no memory.
 */
public final class GroupOrder {
  private static final int REMEMBERED_PER_GROUP = 32;
  private static final int SEARCH_STEPS = 8192;

  /**
   * A search for more of one group stops once this many wait. That bounds their memory, and leaves
   * work for as many workers.
   */
  private static final int WAITING_GROUPS = 128;

  /** A group, its list without the members, and its places in the table and the tree. */
  public static final int GROUP_BYTES = 176;

  private final class Group {
    final long id;

    /**
     * Live messages in rising order: all that have a record, and all up to {@link #knownThrough}.
     */
    final LongArrayList members = new LongArrayList(2);

    /** {@link SequenceSet#NONE} unless the search has passed messages for which it had no room. */
    long knownThrough = SequenceSet.NONE;

    /** The last message for which there was no room. */
    long lastPassed;

    /** Its place in {@code unblocked}, or 0. */
    long rank;

    Group(long id) {
      this.id = id;
      memberBytes += memberBytes();
    }

    boolean hasForgotten() {
      return knownThrough != SequenceSet.NONE;
    }

    boolean hasRoom() {
      return members.size() < REMEMBERED_PER_GROUP;
    }

    void add(long sequence) {
      int place = Arrays.binarySearch(members.elements(), 0, members.size(), sequence);
      if (place >= 0) return;
      memberBytes -= memberBytes();
      members.add(-place - 1, sequence);
      memberBytes += memberBytes();
    }

    long memberBytes() {
      return (long) members.elements().length * Long.BYTES;
    }

    void knowThrough(long sequence) {
      knownThrough = sequence >= lastPassed ? SequenceSet.NONE : Math.max(knownThrough, sequence);
    }
  }

  private final QueueView view;
  private final Stream stream;
  private final Long2ObjectMap<Group> groups = new Long2ObjectOpenHashMap<>(2);

  /** The groups whose oldest message may be delivered, the oldest first. */
  private final TreeSet<Group> unblocked =
      new TreeSet<>(
          (a, b) -> a.rank != b.rank ? Long.compare(a.rank, b.rank) : Long.compare(a.id, b.id));

  private long memberBytes;
  private long searchedThrough;
  private int stepsLeft = SEARCH_STEPS;
  private int wanted;

  /** The newest message that the present pick may take. */
  private long pickThrough;

  private boolean moreToSearch;

  /** The group whose messages a search wants, or null if any that can be delivered will do. */
  private @Nullable Group filling;

  /** While one is being filled, how many groups may be unblocked. */
  private int mostUnblocked;

  /** No message up to {@code goneThrough} is alive. */
  GroupOrder(QueueView view, Stream stream, long goneThrough) {
    searchedThrough = goneThrough;
    this.view = view;
    this.stream = stream;
  }

  /**
   * Fills the list with up to {@code max} visible messages that are not reserved, and none after
   * {@code last}.
   */
  void pick(int max, long last, LongList picked) {
    pickThrough = last;
    stepsLeft = SEARCH_STEPS;
    findDeliverable(max, picked);
    if (picked.size() < max && searchedThrough < last) {
      wanted = max - picked.size();
      search(last, true);
      findDeliverable(max, picked);
    }
    moreToSearch = stepsLeft <= 0;
  }

  boolean hasMoreToSearch() {
    return moreToSearch;
  }

  /** Whether some group's oldest message may be delivered. */
  boolean hasUnblocked() {
    return !unblocked.isEmpty();
  }

  boolean mayFollow(long sequence, long tag, LongList ahead) {
    var group = groups.get(Tag.group(tag));
    if (group == null) return false;
    for (long member : group.members) {
      if (member == sequence) return true;
      if (!ahead.contains(member)) return false;
    }
    return false;
  }

  /** The message has a record, and has gone into flight or has come out of it. */
  void changed(long sequence, long tag) {
    var group = groups.computeIfAbsent(Tag.group(tag), Group::new);
    group.add(sequence);
    rank(group);
  }

  /** A follower picks nothing, so this is where its search keeps up with its leader's. */
  void finished(long sequence, long tag) {
    stepsLeft = SEARCH_STEPS;
    search(Math.min(sequence, view.lastSequence()), false);
    remove(sequence, tag);
  }

  /** The same with no search, so a view that is only partly loaded may call it. */
  void remove(long sequence, long tag) {
    var group = groups.get(Tag.group(tag));
    if (group == null) return;
    group.members.rem(sequence);
    if (group.members.isEmpty() && group.hasForgotten()) searchAgain(group);
    rank(group);
  }

  /** The same for a message whose group is not known. It looks through all of them. */
  void removeUntagged(long sequence) {
    if (sequence > searchedThrough) return;
    groups.values().stream()
        .filter(group -> group.members.contains(sequence))
        .findAny()
        .ifPresent(group -> remove(sequence, group.id));
  }

  void closedThrough(long last) {
    searchedThrough = Math.max(searchedThrough, last);
    for (var group : List.copyOf(groups.values())) {
      group.members.removeIf((long member) -> member <= last);
      if (group.hasForgotten()) group.knowThrough(last);
      rank(group);
    }
  }

  void rankAll() {
    List.copyOf(groups.values()).forEach(this::rank);
  }

  boolean isEmpty() {
    return groups.isEmpty();
  }

  long heapBytes() {
    return groups.isEmpty() ? 0 : (long) groups.size() * GROUP_BYTES + memberBytes;
  }

  private void findDeliverable(int max, LongList picked) {
    picked.clear();
    if (unblocked.isEmpty()) return;
    var groupsLeft = unblocked.iterator();
    int passed = 0;
    while (picked.size() < max && groupsLeft.hasNext()) {
      var group = groupsLeft.next();
      if (group.rank > pickThrough) return;
      passed++;
      if (takeKnown(group, max, picked) && searchForMore(group, max - picked.size(), passed)) {
        picked.clear();
        groupsLeft = unblocked.iterator();
        passed = 0;
      }
    }
  }

  /** Returns whether the list has room for a message of the group that is not known yet. */
  private boolean takeKnown(Group group, int max, LongList picked) {
    long knownThrough = Math.min(group.knownThrough, searchedThrough);
    for (int i = 0; i < group.members.size() && picked.size() < max; i++) {
      long member = group.members.getLong(i);
      if (member > knownThrough) break;
      if (member > pickThrough || !view.isFree(member)) return false;
      picked.add(member);
    }
    return picked.size() < max;
  }

  /**
   * Returns whether it has searched, which may have changed the groups' order.
   *
   * @param passed how many unblocked groups this receive or an earlier one has taken
   */
  private boolean searchForMore(Group group, int missing, int passed) {
    if (stepsLeft <= 0 || !group.hasRoom()) return false;
    if (group.hasForgotten()) {
      searchAgain(group);
      return true;
    }
    long from = searchedThrough;
    wanted = missing;
    mostUnblocked = passed + WAITING_GROUPS;
    filling = group;
    if (wantsMore()) search(pickThrough, true);
    filling = null;
    return searchedThrough > from;
  }

  private boolean wantsMore() {
    return wanted > 0 && (filling == null || unblocked.size() < mostUnblocked);
  }

  /** For a pick it stops once it has what is wanted, or at the first message that is delayed. */
  private void search(long through, boolean forPick) {
    if (searchedThrough >= through) return;
    long from = searchedThrough;
    searchedThrough = through;
    stream.scan(
        view.subject(),
        from,
        (sequence, _, tag, _) -> {
          if (sequence > through) return false;
          boolean delayed = view.isDelayed(sequence);
          if ((forPick && (!wantsMore() || delayed)) || --stepsLeft < 0) {
            searchedThrough = sequence - 1;
            return false;
          }
          if (delayed || view.isVisible(sequence)) found(sequence, tag);
          return true;
        });
  }

  private void found(long sequence, long tag) {
    var group = groups.computeIfAbsent(Tag.group(tag), Group::new);
    if (group.hasForgotten() || !group.hasRoom()) {
      if (!group.hasForgotten()) group.knownThrough = sequence - 1;
      group.lastPassed = sequence;
      return;
    }
    group.add(sequence);
    rank(group);
    if (filling == null
        ? group.rank != 0 && view.isFree(group.members.getLong(0))
        : group.id == filling.id) wanted--;
  }

  /** Finds the group's next messages, and those of every other group that it can on the way. */
  private void searchAgain(Group group) {
    long from = group.knownThrough;
    long[] reached = {group.lastPassed};
    stream.scan(
        view.subject(),
        from,
        (sequence, _, tag, _) -> {
          if (!group.hasForgotten() || sequence > group.lastPassed) return false;
          if (!group.hasRoom() || --stepsLeft < 0) {
            reached[0] = sequence - 1;
            return false;
          }
          var owner = groups.get(Tag.group(tag));
          if (owner != null
              && owner.knownThrough >= from
              && owner.knownThrough < sequence
              && owner.hasRoom()) {
            if (view.isVisible(sequence) || view.isDelayed(sequence)) owner.add(sequence);
            owner.knowThrough(sequence);
            rank(owner);
          }
          return true;
        });
    group.knowThrough(reached[0]);
    rank(group);
  }

  /** A head with no record stands before a message in flight only if a loss has put it back. */
  private boolean isBlocked(Group group, long head) {
    if (view.isInFlight(head) || view.isMovePutOff(head)) return true;
    for (int i = 1; i < group.members.size(); i++) {
      if (view.isInFlight(group.members.getLong(i)))
        return !view.context.stores.read(view.subject(), head, new MessageRecord());
    }
    return false;
  }

  /** Puts the group where it now belongs, which is nowhere if it has no message left. */
  private void rank(Group group) {
    long head = group.members.isEmpty() ? SequenceSet.NONE : group.members.getLong(0);
    long rank = head > group.knownThrough ? group.knownThrough + 1 : head;
    if (rank == SequenceSet.NONE && groups.remove(group.id, group))
      memberBytes -= group.memberBytes();
    if (rank == SequenceSet.NONE || (rank == head && isBlocked(group, head))) rank = 0;
    if (rank == group.rank) return;
    if (group.rank != 0) unblocked.remove(group);
    group.rank = rank;
    if (rank != 0) unblocked.add(group);
  }
}
