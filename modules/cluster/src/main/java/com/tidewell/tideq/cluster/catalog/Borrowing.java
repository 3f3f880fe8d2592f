package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.cluster.rpc.Exchange;
import java.util.ArrayList;
import java.util.List;

/**
 * Fills an empty copy from another node's. A wiped node otherwise knows only the founders and the
 * first placement until the catalog answers, and the catalog may be waiting for that very node.
 */
final class Borrowing {
  private static final long PAGE_MILLIS = 3_000;

  private final Exchange exchange;
  private final CatalogCopy copy;
  private final long maxBytes;
  private final Runnable filled;
  private boolean busy;

  Borrowing(Exchange exchange, CatalogCopy copy, long maxBytes, Runnable filled) {
    this.maxBytes = maxBytes;
    this.exchange = exchange;
    this.copy = copy;
    this.filled = filled;
  }

  /** That node has a whole copy at that revision, if it is not 0. */
  void offer(int lender, long revision) {
    if (busy || revision == 0 || !copy.isBlank()) return;
    busy = true;
    fetch(lender, revision, Bytes.EMPTY, new ArrayList<>(), 0);
  }

  /** The pages wait on the heap. A catalog beyond the budget is left to the feed, for good. */
  private void fetch(
      int lender, long revision, Bytes afterKey, List<List<Entry>> pages, long heldBytes) {
    if (heldBytes > maxBytes) return;
    exchange.ask(
        lender,
        Contact.METHOD,
        new Question.Dump(afterKey),
        PAGE_MILLIS,
        answer -> {
          if (!(answer instanceof Answer.Changes page)
              || page.through() != revision
              || !copy.isBlank()) {
            busy = false;
          } else if (page.complete()) {
            pages.forEach(entries -> copy.take(new Answer.Changes(0, 0, 0, false, entries)));
            copy.take(new Answer.Changes(0, 0, revision, true, List.of()));
            filled.run();
          } else {
            pages.add(page.entries());
            fetch(
                lender,
                revision,
                page.entries().getLast().key(),
                pages,
                heldBytes + page.entries().stream().mapToLong(Entry::sizeBytes).sum());
          }
        });
  }
}
