package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.base.Loop;
import java.util.function.LongSupplier;

/** Keeps the copy current, by holding a poll open at the contact. */
final class Feed {
  private static final long ANSWER_MILLIS = 1_500;

  private final Loop loop;
  private final Contact contact;
  private final CatalogCopy copy;
  private final LongSupplier wantedRevision;
  private final Runnable onPage;
  private final long restMillis;

  /** Counts polls, so that the answer to one that was given up is ignored. */
  private long polls;

  private boolean resting;

  /** The copy has shown every write up to this revision; -1 until this run has confirmed any. */
  private volatile long revision = -1;

  /** The moment of the last answer, and for how long the catalog had served by then. */
  private record Served(long atMillis, long millis) {}

  private volatile Served served = new Served(Long.MIN_VALUE / 2, 0);

  /**
   * Makes a feed that has not started.
   *
   * @param restMillis the pause between polls while nobody waits, which bounds the catalog's load
   */
  Feed(
      Loop loop,
      Contact contact,
      CatalogCopy copy,
      long restMillis,
      LongSupplier wantedRevision,
      Runnable onPage) {
    this.loop = loop;
    this.contact = contact;
    this.copy = copy;
    this.restMillis = restMillis;
    this.wantedRevision = wantedRevision;
    this.onPage = onPage;
  }

  long revision() {
    return revision;
  }

  /** Somebody has begun to wait. */
  void hurry() {
    if (resting) poll();
  }

  /** Stands still in a silence that no answer would have taken. Safe for any thread. */
  long servedMillis() {
    var last = served;
    long silentMillis = loop.nowMillis() - last.atMillis;
    boolean isUsual = silentMillis <= restMillis + CatalogServer.PARK_MILLIS + ANSWER_MILLIS;
    return last.millis + (isUsual ? silentMillis : 0);
  }

  /** Gives up the open poll, if there is one. */
  void poll() {
    long number = ++polls;
    resting = false;
    // A copy that was borrowed is ahead of what the catalog has confirmed.
    var poll = copy.nextPoll(revision >= copy.revision() && !isWanted());
    contact.ask(
        poll,
        ANSWER_MILLIS + (poll.park() ? CatalogServer.PARK_MILLIS : 0),
        answer -> {
          if (number == polls) take((Answer.Changes) answer);
        },
        () -> {
          if (number == polls) poll();
        });
  }

  /** The contact has changed. With no replica in reach this is all that happens, so it is paced. */
  void restart() {
    rest(isWanted() || revision < 0 ? 0 : 4 * restMillis + 200);
  }

  private void take(Answer.Changes page) {
    served = new Served(loop.nowMillis(), servedMillis());
    copy.take(page);
    if (page.complete()) revision = page.through();
    onPage.run();
    if (!page.complete() || (isWanted() && !page.entries().isEmpty())) {
      poll();
    } else {
      rest(restMillis);
    }
  }

  private void rest(long millis) {
    long number = ++polls;
    resting = true;
    loop.schedule(
        millis,
        () -> {
          if (number == polls) poll();
        });
  }

  private boolean isWanted() {
    return wantedRevision.getAsLong() > revision;
  }
}
