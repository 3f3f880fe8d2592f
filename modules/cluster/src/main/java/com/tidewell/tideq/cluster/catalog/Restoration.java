package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.cluster.rpc.Exchange;
import com.tidewell.tideq.raft.Outcomes;
import com.tidewell.tideq.raft.Proposal;
import com.tidewell.tideq.raft.Replica;
import java.util.ArrayList;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a catalog whose loss was accepted up to the newest copy that any node has, and reopens it.
 * Nodes have acted on what their copies show: going back would make them drop replicas in use.
 */
public final class Restoration {
  private static final Logger LOG = LoggerFactory.getLogger(Restoration.class);
  private static final long PAGE_MILLIS = 3_000;

  /** Of no table, and so before the keys of any. */
  private static final Bytes MARK_KEY = Bytes.wrap(new byte[2]);

  private final Exchange exchange;
  private final CatalogServer server;
  private final long losses;

  Restoration(Exchange exchange, CatalogServer server) {
    this.exchange = exchange;
    this.server = server;
    losses = server.replica().lossesAccepted();
  }

  /** That of the catalog as it has survived, or 0 if a broken restoration has left a mixture. */
  public long ownRevision() {
    return server.isHalfRestored() ? 0 : server.revision();
  }

  /** Runs {@code done} whether or not it succeeds. A broken restoration can be begun again. */
  public void run(int donor, long donorRevision, Runnable done) {
    LOG.warn(
        "Restoring the catalog, which is at revision {}; node {} has {}",
        server.revision(),
        donor,
        donorRevision);
    // An older copy is better than a mixture, in which entries name others that are not there.
    if (donorRevision > ownRevision()) {
      copyAfter(Bytes.EMPTY, donor, donorRevision, done);
    } else if (donorRevision > 0) {
      compareAfter(Bytes.EMPTY, donor, donorRevision, done);
    } else {
      reopen(ownRevision(), done);
    }
  }

  /** What has survived is kept only if it goes on from the copy. */
  private void compareAfter(Bytes key, int donor, long revision, Runnable done) {
    fetchAfter(
        key,
        donor,
        revision,
        done,
        page -> {
          if (!server.follows(key, page)) {
            LOG.warn("Dropping writes of the catalog that were never committed");
            copyAfter(Bytes.EMPTY, donor, revision, done);
          } else if (page.complete()) {
            reopen(ownRevision(), done);
          } else {
            compareAfter(page.entries().getLast().key(), donor, revision, done);
          }
        });
  }

  private void copyAfter(Bytes key, int donor, long revision, Runnable done) {
    fetchAfter(
        key,
        donor,
        revision,
        done,
        page -> {
          Runnable next =
              page.complete()
                  ? () -> reopen(revision, done)
                  : () -> copyAfter(page.entries().getLast().key(), donor, revision, done);
          var entries = new ArrayList<>(page.entries());
          if (key.length() == 0 && !page.complete()) entries.addFirst(mark());
          propose(new Command.Restore(losses, key, entries), next, done);
        });
  }

  private void fetchAfter(
      Bytes key, int donor, long revision, Runnable failed, Consumer<Answer.Changes> next) {
    exchange.ask(
        donor,
        Contact.METHOD,
        new Question.Dump(key),
        PAGE_MILLIS,
        answer -> {
          if (answer instanceof Answer.Changes page && page.through() == revision)
            next.accept(page);
          else failed.run();
        });
  }

  private void reopen(long newestKnown, Runnable done) {
    propose(CatalogMachine.reopening(losses, newestKnown, server.wallMillis()), done, done);
  }

  /** Shows that the catalog is half restored, even if its first pages only remove entries. */
  private Entry mark() {
    return new Entry(MARK_KEY, server.revision() + 1, Bytes.EMPTY);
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
