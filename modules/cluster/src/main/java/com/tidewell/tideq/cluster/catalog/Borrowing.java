package com.tidewell.tideq.cluster.catalog;

import com.google.common.collect.Lists;
import com.tidewell.tideq.base.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Brings the copy level with another node's, without the catalog. A wiped node otherwise knows only
 * the founders and the first placement, and the catalog may be waiting for that very node. One that
 * has missed a revocation would go on accepting the key.
 *
 * <p>It gives up as soon as this copy changes, since the feed is then at work. The lender's may
 * change: each page brings the earlier ones up to date.
 */
final class Borrowing {
  private static final long PAGE_MILLIS = 3_000;

  /** A dump from here on has nothing but changes. */
  private static final Bytes PAST_ALL_KEYS = Bytes.wrap(new byte[] {(byte) 0xFF});

  private final Enrolment enrolment;
  private final CatalogCopy copy;
  private final long maxBytes;
  private final Runnable filled;
  private boolean busy;

  /** What differs waits on the heap. Beyond the budget it is left to the feed. */
  private boolean tooLarge;

  Borrowing(Enrolment enrolment, CatalogCopy copy, long maxBytes, Runnable filled) {
    this.maxBytes = maxBytes;
    this.enrolment = enrolment;
    this.copy = copy;
    this.filled = filled;
  }

  boolean isPossible() {
    return !tooLarge;
  }

  void borrowFrom(int lender) {
    if (busy || tooLarge) return;
    busy = true;
    long own = copy.wholeRevision();
    new Loan(lender, own).fetch(own == 0 ? Bytes.EMPTY : PAST_ALL_KEYS);
  }

  /** The feed has brought the copy up to date. */
  void caughtUp() {
    tooLarge = false;
  }

  private final class Loan {
    private final int lender;
    private final long changesBefore = copy.changeCount();
    private final List<List<CatalogEntry>> differences = new ArrayList<>();
    private final Map<Bytes, CatalogEntry> latest = new HashMap<>();
    private long heldBytes;

    /** As of which the keys that have been fetched are known, or 0 if none are. */
    private long revision;

    Loan(int lender, long revision) {
      this.revision = revision;
      this.lender = lender;
    }

    void fetch(Bytes afterKey) {
      enrolment.ask(
          lender,
          new Question.Dump(afterKey, revision),
          PAGE_MILLIS,
          answer -> {
            if (answer instanceof Answer.Changes page && fits(page)) take(afterKey, page);
            else if (answer != null && afterKey.equals(PAST_ALL_KEYS) && isUnchanged())
              new Loan(lender, 0).fetch(Bytes.EMPTY);
            else busy = false;
          });
    }

    private boolean fits(Answer.Changes page) {
      return page.through() >= revision
          && isUnchanged()
          && copy.isOlderThan(page.through())
          && !page.stamp().isSupersededBy(copy.stamp());
    }

    private boolean isUnchanged() {
      return copy.changeCount() == changesBefore;
    }

    /** Like the feed, a loan must not show a change that is long past as if it were happening. */
    private List<CatalogEntry> latestOf(List<CatalogEntry> entries) {
      return entries.stream().filter(entry -> entry.equals(latest.get(entry.key()))).toList();
    }

    private void take(Bytes afterKey, Answer.Changes page) {
      revision = page.through();
      var different = copy.differencesFrom(afterKey, page);
      differences.add(different);
      different.forEach(entry -> latest.put(entry.key(), entry));
      heldBytes += different.stream().mapToLong(CatalogEntry::sizeBytes).sum();
      tooLarge = heldBytes > maxBytes;
      busy = !tooLarge && !page.complete();
      if (busy) {
        fetch(page.entries().getLast().key());
      } else if (!tooLarge) {
        copy.levelWith(page.stamp(), Lists.transform(differences, this::latestOf));
        filled.run();
      }
    }
  }
}
