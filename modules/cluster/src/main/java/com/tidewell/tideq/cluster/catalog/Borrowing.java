package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.cluster.rpc.Exchange;
import java.util.ArrayList;
import java.util.List;

/**
 * Brings the copy level with another node's, without the catalog. A wiped node otherwise knows only
 * the founders and the first placement, and the catalog may be waiting for that very node. One that
 * has missed a revocation would go on accepting the key.
 *
 * <p>It gives up as soon as either copy changes, since the catalog is then at work.
 */
final class Borrowing {
  private static final long PAGE_MILLIS = 3_000;

  private final Exchange exchange;
  private final CatalogCopy copy;
  private final long maxBytes;
  private final Runnable filled;
  private boolean busy;

  /** What differs waits on the heap. Beyond the budget it is left to the feed. */
  private boolean tooLarge;

  Borrowing(Exchange exchange, CatalogCopy copy, long maxBytes, Runnable filled) {
    this.maxBytes = maxBytes;
    this.exchange = exchange;
    this.copy = copy;
    this.filled = filled;
  }

  boolean isPossible() {
    return !tooLarge;
  }

  void borrowFrom(int lender) {
    if (busy || tooLarge) return;
    busy = true;
    new Loan(lender).fetch(Bytes.EMPTY);
  }

  /** The feed has brought the copy up to date. */
  void caughtUp() {
    tooLarge = false;
  }

  private final class Loan {
    private final int lender;
    private final long changesBefore = copy.changeCount();
    private final List<List<Entry>> differences = new ArrayList<>();
    private long heldBytes;

    /** That of the lender's copy, from its first page on. */
    private long revision;

    Loan(int lender) {
      this.lender = lender;
    }

    void fetch(Bytes afterKey) {
      exchange.ask(
          lender,
          Contact.METHOD,
          new Question.Dump(afterKey),
          PAGE_MILLIS,
          answer -> {
            if (answer instanceof Answer.Changes page && fits(page)) take(afterKey, page);
            else busy = false;
          });
    }

    private boolean fits(Answer.Changes page) {
      return (revision == 0 || revision == page.through())
          && copy.changeCount() == changesBefore
          && copy.isOlderThan(page.through());
    }

    private void take(Bytes afterKey, Answer.Changes page) {
      revision = page.through();
      var different = copy.differencesFrom(afterKey, page);
      differences.add(different);
      heldBytes += different.stream().mapToLong(Entry::sizeBytes).sum();
      tooLarge = heldBytes > maxBytes;
      busy = !tooLarge && !page.complete();
      if (busy) {
        fetch(page.entries().getLast().key());
      } else if (!tooLarge) {
        copy.levelWith(revision, differences);
        filled.run();
      }
    }
  }
}
