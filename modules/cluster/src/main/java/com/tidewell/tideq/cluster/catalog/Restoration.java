package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.cluster.rpc.RpcExchange;
import com.tidewell.tideq.raft.Outcomes;
import com.tidewell.tideq.raft.Proposal;
import com.tidewell.tideq.raft.Replica;
import java.util.ArrayList;
import java.util.Collection;
import java.util.SortedMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reopens a catalog whose loss was accepted. Nodes have acted on what their copies show, and going
 * back would make them drop replicas in use.
 *
 * <ol>
 *   <li>The survivor commits its whole log, whose tail the lost majority may have overruled. It
 *       then records where that log ended: {@link Command.Survived}. It answers nobody.
 *   <li>It is kept if an election would have preferred that log to the best copy. Otherwise the
 *       copy replaces it, a page at a time: {@link Command.Restore}.
 *   <li>It goes on far beyond every lost revision: {@link Command.Resume}.
 * </ol>
 *
 * <p>Invariant: the reopened catalog has all that the best copy has, and gives no queue a subject
 * or a version that the lost majority can have given to another. Any leader can begin steps 2 and 3
 * again, since they depend only on the replicated state and on the copies.
 */
public final class Restoration {
  private static final Logger LOG = LoggerFactory.getLogger(Restoration.class);
  private static final long PAGE_MILLIS = 3_000;

  /** Of no table, and so before the keys of any. */
  private static final Bytes MARK_KEY = Bytes.wrap(new byte[2]);

  private final RpcExchange exchange;
  private final CatalogServer server;
  private final long losses;

  Restoration(RpcExchange exchange, CatalogServer server) {
    this.exchange = exchange;
    this.server = server;
    losses = server.replica().lossesAccepted();
  }

  /**
   * Runs {@code done} whether or not it succeeds. It does nothing if the result would be empty,
   * since every node would drop its replicas.
   *
   * @param copies by node, of those that answer
   * @param expected copies that the result must be as good as, though their nodes may be silent
   */
  public void run(
      SortedMap<Integer, CopyStamp> copies, Collection<CopyStamp> expected, Runnable done) {
    int donor = CopyStamp.bestOf(copies);
    var best = copies.getOrDefault(donor, CopyStamp.NONE);
    long newest = copies.values().stream().mapToLong(CopyStamp::revision).max().orElse(0);

    var survived = server.survived();
    boolean keeps =
        donor == 0
            ? server.revision() > 0 && !server.isHalfRestored()
            : survived != null && survived.holds(best);
    Predicate<CopyStamp> isMet =
        copy -> best.covers(copy) || (keeps && survived != null && survived.holds(copy));

    if ((donor == 0 && !keeps) || !expected.stream().allMatch(isMet)) {
      done.run();
    } else if (keeps) {
      LOG.warn("Reopening the catalog from its survivor, at revision {}", server.revision());
      long confirmed = survived == null ? 0 : survived.confirmedBy(best);
      propose(new Command.Resume(losses, confirmed, newest, true), done, done);
    } else {
      LOG.warn("Restoring the catalog from node {}, at revision {}", donor, best.revision());
      var resume = new Command.Resume(losses, best.revision(), newest, true);
      copyAfter(Bytes.EMPTY, donor, best.revision(), () -> propose(resume, done, done), done);
    }
  }

  private void copyAfter(Bytes key, int donor, long revision, Runnable copied, Runnable failed) {
    exchange.ask(
        donor,
        Contact.METHOD,
        new Question.Dump(key),
        PAGE_MILLIS,
        answer -> {
          if (!(answer instanceof Answer.Changes page) || page.through() != revision) {
            failed.run();
            return;
          }
          Runnable next =
              page.complete()
                  ? copied
                  : () ->
                      copyAfter(page.entries().getLast().key(), donor, revision, copied, failed);
          var entries = new ArrayList<>(page.entries());
          if (key.length() == 0 && !page.complete()) entries.addFirst(mark());
          propose(new Command.Restore(losses, key, entries), next, failed);
        });
  }

  /** Shows that the catalog is half restored, even if its first pages only remove entries. */
  private CatalogEntry mark() {
    return new CatalogEntry(MARK_KEY, server.revision() + 1, Bytes.EMPTY);
  }

  private void propose(Command command, Runnable next, Runnable failed) {
    server
        .replica()
        .propose(
            command,
            Replica.NO_DEADLINE,
            Outcomes.ofOne(
                outcome -> (outcome instanceof Proposal.Applied<?> ? next : failed).run()));
  }
}
