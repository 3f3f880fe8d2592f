package com.tidewell.tideq.queue.view;

import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.Tag;
import com.tidewell.tideq.queue.support.SequenceSet;
import com.tidewell.tideq.stream.Stream;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.LongPredicate;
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
 * Nor do delayed messages: the search stops at the first, and goes on with those behind it that a
 * {@link DelaySieve} has cleared.
 */
public final class GroupOrder {
  private static final int SEARCH_STEPS = 8192;

  /** A group, its list without the members, and its places in the table and the tree. */
  public static final int GROUP_BYTES = 176;

  static final LongPredicate ANY = _ -> true;

  private final QueueView view;
  private final Stream stream;
  private final Long2ObjectMap<FifoGroup> groups = new Long2ObjectOpenHashMap<>(2);

  /** The groups whose oldest message may be delivered, the oldest first. */
  private final TreeSet<FifoGroup> unblocked =
      new TreeSet<>(
          (a, b) -> a.rank != b.rank ? Long.compare(a.rank, b.rank) : Long.compare(a.id, b.id));

  private long memberBytes;
  private long searchedThrough;

  /** The newest message that it has taken from a sieve. */
  private long lastCleared;

  /** Only while picks look for messages behind a delay. */
  private @Nullable DelaySieve sieve;

  private int stepsLeft;
  private int wanted;

  /** The newest message that the present pick may take. */
  private long pickThrough;

  private LongPredicate choice = ANY;
  private boolean moreToSearch;
  private boolean mayOvertake;
  private boolean awaitsSieve;

  /** The group whose messages a search wants, or null if any that can be delivered will do. */
  private @Nullable FifoGroup filling;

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
   * {@code last}. It takes a group's messages only up to the last that the choice wants.
   */
  void pick(int max, long last, LongPredicate newChoice, LongList picked) {
    boolean isCutShort = !searchBeforeTheUnblocked(max, last);
    pickThrough = last;
    choice = newChoice;
    awaitsSieve = false;
    stepsLeft = SEARCH_STEPS;
    findDeliverable(max, picked);
    if (picked.size() < max && searchedThrough < last) {
      wanted = max - picked.size();
      search(last, true);
      findDeliverable(max, picked);
    }
    mayOvertake = isCutShort && !picked.isEmpty() && picked.getLong(0) > searchedThrough + 1;
    moreToSearch = stepsLeft <= 0 || mayOvertake;
    choice = ANY;
  }

  /** Whether the last pick ran out of steps before it reached the first message that it gave. */
  boolean mayOvertake() {
    return mayOvertake;
  }

  boolean hasMoreToSearch() {
    return moreToSearch;
  }

  /** See {@link QueueView#sortedAsOfMillis}. */
  long sortedAsOfMillis() {
    return awaitsSieve && sieve != null ? sieve.sortedAsOfMillis() : QueueView.ALL_SORTED;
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
    var group = groupOf(tag);
    add(group, sequence);
    rank(group);
  }

  /** The message's delay has run out. */
  void ripened(long sequence) {
    // A view may hear of a delay after the search has passed its message.
    if (sequence <= searchedThrough) {
      searchedThrough = sequence - 1;
      dropSieve();
    }
    delayEnded(sequence);
  }

  /** The message has left the delayed ones, in whatever way. */
  void delayEnded(long sequence) {
    if (sieve != null) sieve.delayEnded(sequence);
    trimSieve();
  }

  /** A follower picks nothing, so this is where its search keeps up with its leader's. */
  void finished(long sequence, long tag) {
    stepsLeft = SEARCH_STEPS;
    search(Math.min(sequence, view.lastSequence()), false);
    remove(sequence, tag);
  }

  /** The same with no search, so a view that is only partly loaded may call it. */
  void remove(long sequence, long tag) {
    if (sieve != null) sieve.remove(sequence);
    var group = groups.get(Tag.group(tag));
    if (group == null) return;
    group.members.rem(sequence);
    if (group.members.isEmpty() && group.hasForgotten()) searchAgain(group);
    rank(group);
  }

  /** The same for a message whose group is not known. It looks through all of them. */
  void removeUntagged(long sequence) {
    if (sieve != null) sieve.remove(sequence);
    if (sequence > Math.max(searchedThrough, lastCleared)) return;
    groups.values().stream()
        .filter(group -> group.members.contains(sequence))
        .findAny()
        .ifPresent(group -> remove(sequence, group.id));
  }

  void closedThrough(long last) {
    searchedThrough = Math.max(searchedThrough, last);
    trimSieve();
    for (var group : List.copyOf(groups.values())) {
      group.members.removeIf((long member) -> member <= last);
      if (group.hasForgotten()) group.knowThrough(last);
      rank(group);
    }
  }

  void dropSieve() {
    if (sieve != null) sieve.close();
    sieve = null;
  }

  void rankAll() {
    List.copyOf(groups.values()).forEach(this::rank);
  }

  boolean isEmpty() {
    return groups.isEmpty();
  }

  long heapBytes() {
    long bytes = sieve == null ? 0 : sieve.heapBytes();
    return groups.isEmpty() ? bytes : bytes + (long) groups.size() * GROUP_BYTES + memberBytes;
  }

  /**
   * A group that is known from beyond the search may be newer than one whose delay has ended.
   * Returns false if the steps ran out ahead of the first delay, where no search starts over.
   */
  private boolean searchBeforeTheUnblocked(int max, long last) {
    if (unblocked.isEmpty() || unblocked.last().rank - 1 <= searchedThrough) return true;
    long through = Math.min(last, firstUnreservedRank() - 1);
    if (searchedThrough >= through) return true;
    stepsLeft = SEARCH_STEPS;
    wanted = max;
    search(through, true);
    return stepsLeft >= 0 || isAtADelay();
  }

  /** A group stays unblocked until its claim has committed. 0 if there is no other. */
  private long firstUnreservedRank() {
    for (var group : unblocked) {
      if (!view.isReserved(group.rank)) return group.rank;
    }
    return 0;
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
      long chosen = lastChosen(group);
      boolean hasSearched =
          chosen != 0
              ? takeKnown(group, chosen, max, picked)
                  && searchForMore(group, max - picked.size(), passed)
              : group.hasForgotten() && searchForMore(group, 0, passed);
      if (hasSearched) {
        picked.clear();
        groupsLeft = unblocked.iterator();
        passed = 0;
      }
    }
  }

  /** The newest member that the pick wants, or 0. */
  private long lastChosen(FifoGroup group) {
    if (choice.equals(group.passedOverBy)) return 0;
    for (int i = group.members.size() - 1; i >= 0; i--) {
      long member = group.members.getLong(i);
      if (member <= pickThrough && choice.test(member)) return member;
    }
    group.passedOverBy = choice;
    return 0;
  }

  /** Returns whether the list has room for a message of the group that is not known yet. */
  private boolean takeKnown(FifoGroup group, long through, int max, LongList picked) {
    long knownThrough = group.knownThrough(searchedThrough);
    for (int i = 0; i < group.members.size() && picked.size() < max; i++) {
      long member = group.members.getLong(i);
      if (member > knownThrough) break;
      if (member > through || !view.isFree(member)) return false;
      picked.add(member);
    }
    return picked.size() < max;
  }

  /**
   * Returns whether it has searched, which may have changed the groups' order.
   *
   * @param passed how many unblocked groups this receive or an earlier one has taken
   */
  private boolean searchForMore(FifoGroup group, int missing, int passed) {
    if (stepsLeft <= 0 || !hasRoom(group, group.knownThrough(searchedThrough) + 1)) return false;
    if (group.hasForgotten()) {
      searchAgain(group);
      return true;
    }
    long from = searchedThrough;
    int steps = stepsLeft;
    wanted = missing;
    // The groups that it meets on the way stay, though no receive may come for them.
    mostUnblocked = passed + (view.charge().hasPlenty() ? view.context.caps.waitingGroups() : 1);
    filling = group;
    if (wantsMore()) search(pickThrough, true);
    filling = null;
    return searchedThrough > from || stepsLeft < steps;
  }

  private boolean wantsMore() {
    return wanted > 0 && (filling == null || unblocked.size() < mostUnblocked);
  }

  /**
   * For a pick it stops once it has what is wanted. Otherwise it stops at the first delay or
   * unknown group, since nothing would bound the groups that it adds.
   */
  private void search(long through, boolean forPick) {
    searchToADelay(through, forPick);
    trimSieve();
    if (forPick && isAtADelay()) searchBehindTheDelay(through);
  }

  private void searchToADelay(long through, boolean forPick) {
    if (searchedThrough >= through || isAtADelay()) return;
    long from = searchedThrough;
    searchedThrough = through;
    stream.scan(
        view.subject(),
        from,
        (sequence, _, tag, _) -> {
          if (sequence > through) return false;
          boolean goesOn = forPick ? wantsMore() && mayPass(sequence) : !addsAGroup(sequence, tag);
          if (!goesOn || view.isDelayed(sequence) || --stepsLeft < 0) {
            searchedThrough = sequence - 1;
            return false;
          }
          if (view.isVisible(sequence)) found(sequence, tag);
          return true;
        });
  }

  /** The groups that a choice passes over stay, so it may add them only while memory is plenty. */
  private boolean mayPass(long sequence) {
    if (choice.equals(ANY)
        || unblocked.size() < view.context.caps.waitingGroups()
        || !view.isVisible(sequence)) return true;
    view.recharge();
    return view.charge().hasPlenty() || choice.test(sequence);
  }

  private boolean addsAGroup(long sequence, long tag) {
    return view.isVisible(sequence) && !groups.containsKey(Tag.group(tag));
  }

  private boolean isAtADelay() {
    return view.isDelayed(searchedThrough + 1);
  }

  private void found(long sequence, long tag) {
    var group = groupOf(tag);
    boolean isKept = !group.hasForgotten() && hasRoom(group, sequence);
    if (isKept) add(group, sequence);
    group.meet(sequence, isKept ? sequence : sequence - 1);
    if (isKept || sequence == group.head()) rank(group);
    if (isKept
        && (filling == null
            ? group.rank != 0 && view.isFree(group.head()) && choice.test(sequence)
            : group.id == filling.id)) wanted--;
  }

  private void searchBehindTheDelay(long through) {
    if (sieve == null) {
      if (view.nextVisible(searchedThrough + 1) > through) return;
      sieve = new DelaySieve(view, searchedThrough);
    }
    var sorted = sieve;
    while (wantsMore() && stepsLeft > 0) {
      long next = sorted.firstCleared();
      if (!sorted.isBusy() && sorted.hasWork(Math.min(next, through))) {
        stepsLeft = sorted.sortSome(stepsLeft);
      } else if (next <= through) {
        if (!mayPass(next)) return;
        sorted.remove(next);
        foundCleared(next);
      } else {
        awaitsSieve = sorted.hasWork(through);
        return;
      }
    }
  }

  /** One in flight is found too, so that its group knows its place when it comes back. */
  private void foundCleared(long sequence) {
    stepsLeft--;
    lastCleared = Math.max(lastCleared, sequence);
    var entry = view.context.stores.entry(view.subject(), sequence);
    if (entry != null && (view.isVisible(sequence) || view.isInFlight(sequence)))
      found(sequence, entry.tag());
  }

  private void trimSieve() {
    if (sieve == null) return;
    sieve.passThrough(searchedThrough);
    if (sieve.isPassed() || view.delayedCount() == 0) dropSieve();
  }

  /** Finds the group's next messages, and those of every other group that it can on the way. */
  private void searchAgain(FifoGroup group) {
    long from = group.forgottenAfter();
    long[] reached = {group.lastMet()};
    stream.scan(
        view.subject(),
        from,
        (sequence, _, tag, _) -> {
          if (!group.hasForgotten() || sequence > group.lastMet()) return false;
          if (!hasRoom(group, sequence) || --stepsLeft < 0) {
            reached[0] = sequence - 1;
            return false;
          }
          var owner = groups.get(Tag.group(tag));
          if (owner != null && mayLearn(owner, from, sequence)) {
            if (view.isVisible(sequence) || view.isDelayed(sequence)) add(owner, sequence);
            knowThrough(owner, sequence);
          }
          return true;
        });
    knowThrough(group, reached[0]);
  }

  /** Whether a search that began after one message has shown the group all up to the other. */
  private boolean mayLearn(FifoGroup group, long from, long sequence) {
    return group.forgottenAfter() >= from
        && group.forgottenAfter() < sequence
        && hasRoom(group, sequence);
  }

  private boolean hasRoom(FifoGroup group, long sequence) {
    return group.hasRoomFor(sequence, view.context.caps.remembered());
  }

  private void knowThrough(FifoGroup group, long sequence) {
    group.knowThrough(sequence);
    rank(group);
  }

  private FifoGroup groupOf(long tag) {
    var group = groups.get(Tag.group(tag));
    if (group == null) {
      group = new FifoGroup(Tag.group(tag));
      groups.put(group.id, group);
      memberBytes += group.memberBytes();
    }
    return group;
  }

  private void add(FifoGroup group, long sequence) {
    memberBytes -= group.memberBytes();
    group.add(sequence);
    memberBytes += group.memberBytes();
  }

  /**
   * A head with no record stands before a message that a worker holds only if a loss has put it
   * back. One that is on the move holds up nothing before it.
   */
  private boolean isBlocked(FifoGroup group, long head) {
    if (view.isInFlight(head) || view.isMovePutOff(head) || view.isDelayed(head)) return true;
    for (int i = 1; i < group.members.size(); i++) {
      long member = group.members.getLong(i);
      if (view.isInFlight(member) && recordOf(member).isLeased()) return recordOf(head).isAbsent();
    }
    return false;
  }

  /** Not into the context's record, which a caller may still be reading. */
  private MessageRecord recordOf(long sequence) {
    var record = new MessageRecord();
    view.context.stores.read(view.subject(), sequence, record);
    return record;
  }

  /** Puts the group where it now belongs, which is nowhere if it has no message left. */
  private void rank(FifoGroup group) {
    long head = group.head();
    long rank = head > group.forgottenAfter() ? group.forgottenAfter() + 1 : head;
    if (rank == SequenceSet.NONE && groups.remove(group.id, group))
      memberBytes -= group.memberBytes();
    if (rank == SequenceSet.NONE || (rank == head && isBlocked(group, head))) rank = 0;
    if (rank == group.rank) return;
    if (group.rank != 0) unblocked.remove(group);
    group.rank = rank;
    if (rank != 0) unblocked.add(group);
  }
}
