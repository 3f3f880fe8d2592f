package com.tidewell.tideq.queue.search;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.tidewell.tideq.api.Matcher;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The searches of one loop. They take turns, one batch at a time. So however many there are, they
 * take no more of the disk, the memory or the background's time than one does.
 */
public final class SearchLine {
  /** So that one tenant cannot make another's turns rare. */
  private static final int MOST_PER_TENANT = 4;

  final Matcher matcher;

  /** The first has its turn. */
  private final Queue<Search> line = new ArrayDeque<>();

  private final Multiset<Long> accounts = HashMultiset.create();

  public SearchLine(Matcher matcher) {
    this.matcher = matcher;
  }

  boolean tryJoin(Search search) {
    if (accounts.count(search.account()) == MOST_PER_TENANT) return false;
    accounts.add(search.account());
    line.add(search);
    if (line.size() == 1) search.takeTurn();
    return true;
  }

  void endTurn(boolean wantsAnother) {
    var search = line.remove();
    if (wantsAnother) line.add(search);
    else accounts.remove(search.account());
    if (!line.isEmpty()) line.element().takeTurn();
  }
}
