package com.tidewell.tideq.cluster.routing;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Pool;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Waiting calls, in a line for each tenant. The lines take turns, by deficit round robin. A new
 * line goes first, as a sparse flow does in FQ-CoDel.
 */
final class FairQueue<T> {
  /** Calls that finish work, such as deletes, go first, but must not shut out the rest. */
  private static final int MOST_OTHERS_IN_A_ROW = 15;

  /**
   * More than one, so that workers keep up with the sends. No more, since they poll in vain for the
   * sends that they pass.
   */
  private static final int POLLS_PER_SEND = 2;

  /** A body of this size costs about as much again as a call without one. */
  private static final int BYTES_PER_WEIGHT = 16 << 10;

  private static final int MAX_SPARE_LINES = 4;

  /** What a call has, so as to wait with nothing allocated. */
  static final class Place<T> {
    final T call;

    /** For the queue's owner to keep. */
    int sinceTurn;

    private int weight;
    private @Nullable Chain<T> chain;
    private @Nullable Place<T> previous;
    private @Nullable Place<T> next;

    Place(T call) {
      this.call = call;
    }

    boolean isInLine() {
      return chain != null;
    }

    int weight() {
      return weight;
    }
  }

  /** Calls in the order of their arrival. */
  private static final class Chain<T> {
    final FairQueue<T> queue;
    @Nullable Place<T> first;
    @Nullable Place<T> last;

    Chain(FairQueue<T> queue) {
      this.queue = queue;
    }

    void link(@Nullable Place<T> previous, @Nullable Place<T> next) {
      if (previous == null) first = next;
      else previous.next = next;
      if (next == null) last = previous;
      else next.previous = previous;
    }
  }

  /** One that has emptied stays until its turn comes, so no tenant is new twice in a round. */
  private final class Line {
    final Chain<T> sends = new Chain<>(FairQueue.this);
    final Chain<T> others = new Chain<>(FairQueue.this);
    final Chain<T> polls = new Chain<>(FairQueue.this);
    long account;
    int othersInARow;
    int pollsSinceSend;

    /** The turns that it must let pass, for a large call that it has been served. */
    int debt;

    @Nullable Place<T> next() {
      var sendOrPoll = either(sends.first, pollsSinceSend >= POLLS_PER_SEND, polls.first);
      return either(sendOrPoll, othersInARow >= MOST_OTHERS_IN_A_ROW, others.first);
    }

    void count(Place<T> served) {
      othersInARow = served.equals(others.first) ? othersInARow + 1 : 0;
      if (served.equals(polls.first)) pollsSinceSend++;
      if (served.equals(sends.first)) pollsSinceSend = 0;
    }

    private @Nullable Place<T> either(
        @Nullable Place<T> passed, boolean isDue, @Nullable Place<T> preferred) {
      return preferred == null || (isDue && passed != null) ? passed : preferred;
    }
  }

  private final Long2ObjectMap<Line> byAccount = new Long2ObjectOpenHashMap<>(2);
  private final ArrayDeque<Line> newLines = new ArrayDeque<>(2);
  private final ArrayDeque<Line> oldLines = new ArrayDeque<>(2);
  private final Pool<Line> spares = new Pool<>(MAX_SPARE_LINES, Line::new);
  private int size;

  /** How many turns a call of that size takes. */
  static int weightOf(int bytes) {
    return 1 + bytes / BYTES_PER_WEIGHT;
  }

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** How many tenants have calls here, counted no further than that. */
  int tenantsUpTo(int most) {
    int count = newLines.size();
    for (var line : oldLines) {
      if (line.next() != null && ++count >= most) break;
    }
    return Math.min(count, most);
  }

  boolean hasLineOf(long account) {
    return byAccount.containsKey(account);
  }

  boolean holds(Place<T> place) {
    return place.chain != null && equals(place.chain.queue);
  }

  List<T> calls() {
    var calls = new ArrayList<T>(size);
    for (var line : Iterables.concat(newLines, oldLines)) {
      for (var chain : List.of(line.others, line.polls, line.sends)) {
        for (var place = chain.first; place != null; place = place.next) calls.add(place.call);
      }
    }
    return calls;
  }

  void add(Place<T> place, long account, int weight, boolean isSend, boolean isPoll) {
    Invariant.check(place.chain == null, "a call is in two lines");
    var line = lineOf(account);
    var chain = isSend ? line.sends : isPoll ? line.polls : line.others;
    chain.link(chain.last, place);
    chain.link(place, null);
    place.chain = chain;
    place.weight = weight;
    size++;
  }

  /** The call whose turn it is. There must be one. */
  Place<T> peek() {
    while (true) {
      var line = dueLines().element();
      var place = line.next();
      if (place != null && line.debt == 0) return place;
      dueLines().remove();
      if (line.debt-- > 0) oldLines.add(line);
      else drop(line);
    }
  }

  /** Takes out what {@link #peek} gives, at the cost of its tenant's turn. */
  @CanIgnoreReturnValue
  Place<T> take() {
    var place = peek();
    var line = dueLines().remove();
    oldLines.add(line);
    line.debt = place.weight - 1;
    line.count(place);
    remove(place);
    return place;
  }

  void remove(Place<T> place) {
    Invariant.present(place.chain, "a waiting call's line").link(place.previous, place.next);
    place.chain = null;
    place.previous = null;
    place.next = null;
    size--;
    while (size == 0 && !dueLines().isEmpty()) drop(dueLines().remove());
  }

  private ArrayDeque<Line> dueLines() {
    return newLines.isEmpty() ? oldLines : newLines;
  }

  private void drop(Line line) {
    spares.giveBack(byAccount.remove(line.account));
  }

  private Line lineOf(long account) {
    var line = byAccount.get(account);
    if (line != null) return line;
    line = spares.take();
    line.account = account;
    line.othersInARow = 0;
    line.pollsSinceSend = 0;
    line.debt = 0;
    byAccount.put(account, line);
    newLines.add(line);
    return line;
  }
}
