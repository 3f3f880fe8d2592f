package com.tidewell.tideq.queue.view;

import com.tidewell.tideq.queue.cleanup.SweepState;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.Tag;
import com.tidewell.tideq.queue.support.SequenceSet;
import com.tidewell.tideq.stream.Stream;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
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
 * Nor do delayed messages: the search stops at the first, and only visible ones behind it are met.
 * Of the groups that begin with a delayed one, it keeps only a few.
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

  /** Behind a delay, every message up to this that was visible then has been met or skipped. */
  private long scoutedThrough;

  private long lastScouted;

  /** The newest message as the scouting last went back. */
  private long roundThrough;

  /** For the stretch that is being scouted. */
  private @Nullable GroupHeads heads;

  private final SkippedGroups skipped = new SkippedGroups();

  /** The newest message whose delay ended after it was scouted past, or 0. */
  private long lastRipened;

  /** The groups that were scouted last. One search of the delayed messages serves them all. */
  private List<FifoGroup> scouted = List.of();

  private int stepsLeft = SEARCH_STEPS;
  private int wanted;

  /** The newest message that the present pick may take. */
  private long pickThrough;

  private LongPredicate choice = ANY;
  private boolean moreToSearch;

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
    pickThrough = last;
    choice = newChoice;
    stepsLeft = SEARCH_STEPS;
    findDeliverable(max, picked);
    if (picked.size() < max && searchedThrough < last) {
      wanted = max - picked.size();
      search(last, true);
      findDeliverable(max, picked);
    }
    while (picked.size() < max && stepsLeft > 0 && scout()) findDeliverable(max, picked);
    moreToSearch = stepsLeft <= 0;
    choice = ANY;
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
    var group = groupOf(tag);
    add(group, sequence);
    if (sequence <= scoutedThrough) group.meet(sequence, searchedThrough);
    rank(group);
  }

  /** The message's delay has ended. */
  void ripened(long sequence) {
    // A view may hear of a delay after the search has passed its message.
    searchedThrough = Math.min(searchedThrough, sequence - 1);
    if (sequence <= scoutedThrough) lastRipened = Math.max(lastRipened, sequence);
  }

  /** A follower picks nothing, so this is where its search keeps up with its leader's. */
  void finished(long sequence, long tag) {
    stepsLeft = SEARCH_STEPS;
    search(Math.min(sequence, view.lastSequence()), false);
    remove(sequence, tag);
  }

  /** The same with no search, so a view that is only partly loaded may call it. */
  void remove(long sequence, long tag) {
    skipped.noteGone(sequence, tag);
    stopScoutingIfUndelayed();
    var group = groups.get(Tag.group(tag));
    if (group == null) return;
    group.members.rem(sequence);
    if (group.members.isEmpty() && group.hasForgotten()) searchAgain(group);
    rank(group);
  }

  /** The same for a message whose group is not known. It looks through all of them. */
  void removeUntagged(long sequence) {
    skipped.noteAnyGone();
    stopScoutingIfUndelayed();
    if (sequence > Math.max(searchedThrough, lastScouted)) return;
    groups.values().stream()
        .filter(group -> group.members.contains(sequence))
        .findAny()
        .ifPresent(group -> remove(sequence, group.id));
  }

  void closedThrough(long last) {
    skipped.noteAnyGone();
    stopScoutingIfUndelayed();
    searchedThrough = Math.max(searchedThrough, last);
    for (var group : List.copyOf(groups.values())) {
      group.members.removeIf((long member) -> member <= last);
      if (group.hasForgotten()) group.knowThrough(last);
      rank(group);
    }
  }

  /** Returns how long until it should be asked again. */
  long dropHeadsIfIdle() {
    long leftMillis = heads == null ? 0 : heads.millisUntilIdle();
    if (leftMillis > 0) return leftMillis;
    heads = null;
    return SweepState.NEVER;
  }

  void rankAll() {
    List.copyOf(groups.values()).forEach(this::rank);
  }

  boolean isEmpty() {
    return groups.isEmpty();
  }

  long heapBytes() {
    long bytes = skipped.heapBytes() + (heads == null ? 0 : heads.heapBytes());
    return groups.isEmpty() ? bytes : bytes + (long) groups.size() * GROUP_BYTES + memberBytes;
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
    wanted = missing;
    mostUnblocked = passed + view.context.caps.waitingGroups();
    filling = group;
    if (wantsMore()) search(pickThrough, true);
    filling = null;
    return searchedThrough > from;
  }

  private boolean wantsMore() {
    return wanted > 0 && (filling == null || unblocked.size() < mostUnblocked);
  }

  /** It stops at the first message that is delayed, and for a pick once it has what is wanted. */
  private void search(long through, boolean forPick) {
    if (searchedThrough >= through || isAtADelay()) return;
    long from = searchedThrough;
    searchedThrough = through;
    stream.scan(
        view.subject(),
        from,
        (sequence, _, tag, _) -> {
          if (sequence > through) return false;
          if ((forPick && !wantsMore()) || view.isDelayed(sequence) || --stepsLeft < 0) {
            searchedThrough = sequence - 1;
            return false;
          }
          if (view.isVisible(sequence)) found(sequence, tag);
          return true;
        });
  }

  private boolean isAtADelay() {
    return view.isDelayed(searchedThrough + 1);
  }

  private void found(long sequence, long tag) {
    var group = groupOf(tag);
    boolean isKept = !group.hasForgotten() && hasRoom(group, sequence);
    if (isKept) add(group, sequence);
    else group.meet(sequence, sequence - 1);
    if (isKept || sequence == group.head()) rank(group);
    if (isKept
        && (filling == null
            ? group.rank != 0 && view.isFree(group.head()) && choice.test(sequence)
            : group.id == filling.id)) wanted--;
  }

  /**
   * Meets the next few visible messages behind the delay that has stopped the search, and returns
   * whether there were any.
   */
  private boolean scout() {
    scouted = List.of();
    stopScoutingIfUndelayed();
    long next =
        isAtADelay() && view.charge().isWithinShare(QueueMemory.Margin.NONE)
            ? nextToScout()
            : SequenceSet.NONE;
    if (next > view.lastSequence() || (heads != null && heads.endsBefore(next))) heads = null;
    if (next > pickThrough) return false;
    if (heads == null) heads = new GroupHeads(view, searchedThrough, next);
    var found = heads;
    stepsLeft = found.proceed(stepsLeft);
    if (stepsLeft <= 0) return false;
    scouted = new ArrayList<>();
    for (int left = view.context.caps.waitingGroups();
        left > 0 && next <= pickThrough && !found.endsBefore(next);
        left--, stepsLeft--) {
      var entry = view.context.stores.entry(view.subject(), next);
      if (entry != null) meet(next, entry.tag(), found);
      scoutedThrough = next;
      next = view.nextVisible(next + 1);
    }
    lastScouted = Math.max(lastScouted, scoutedThrough);
    return true;
  }

  /** It goes back only at the end of a round, so that neither old nor new messages starve. */
  private long nextToScout() {
    long next = view.nextVisible(Math.max(scoutedThrough, searchedThrough) + 1);
    boolean hasMissedSome = skipped.mayBeFree() || lastRipened > searchedThrough;
    if (!hasMissedSome || next <= Math.min(roundThrough, pickThrough)) return next;
    stopScouting();
    roundThrough = view.lastSequence();
    return view.nextVisible(searchedThrough + 1);
  }

  private void stopScoutingIfUndelayed() {
    if (view.delayedCount() == 0) stopScouting();
  }

  private void stopScouting() {
    scoutedThrough = 0;
    lastRipened = 0;
    heads = null;
    skipped.clear();
  }

  private void meet(long sequence, long tag, GroupHeads found) {
    long head = found.of(Tag.group(tag));
    boolean isNew = !groups.containsKey(Tag.group(tag));
    if (isNew && view.isDelayed(head) && groups.size() >= view.context.caps.waitingGroups()) {
      skipped.add(head, tag);
      return;
    }
    var group = groupOf(tag);
    group.meet(sequence, isNew ? Math.max(searchedThrough, head - 1) : searchedThrough);
    if (isNew && view.isDelayed(head)) {
      add(group, head);
      group.knowThrough(Math.max(head, found.secondOf(group.id) - 1));
    }
    rank(group);
    scouted.add(group);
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
    for (int i = 0; i < scouted.size(); i++) {
      if (mayLearn(scouted.get(i), from, reached[0])) knowThrough(scouted.get(i), reached[0]);
    }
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
