package com.tidewell.tideq.backup.cut;

import com.google.common.base.Ascii;
import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.backup.archive.BadObjectException;
import com.tidewell.tideq.backup.archive.Expiry;
import com.tidewell.tideq.backup.archive.Manifest;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.rpc.RpcExchange;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Begins one {@link Round} after another while its node leads the catalog. It belongs to the home
 * loop.
 */
public final class Coordinator {
  private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);

  /** So many attempts fit between two cuts. */
  private static final int TICKS_PER_CUT = 10;

  private static final int CUTS_PER_EXPIRY = 60;

  /** A cut is spoiled by any election, so one failure is no news. */
  private static final int FAILURES_TO_WARN = 3;

  /** So many early cuts may come in a row. In the long run there is one for each regular cut. */
  private static final int EARLY_CUTS = 4;

  private static final int LONGEST_PROBLEM = 500;
  private static final String ELSEWHERE =
      "it was started at other addresses. If the cluster has moved, run 'tideq backup start' again. If this is a copy, run 'tideq backup stop'";

  private final int self;
  private final Catalog catalog;
  private final RpcExchange exchange;
  private final Session session;
  private final Loop home;

  private Tip tip = new Tip();
  private long begunMillis;
  private long dueMillis;
  private long expiryDueMillis;
  private int failures;

  /** Null during an attempt. */
  private @Nullable Object awaitedTick;

  private boolean isHastened;

  /** Each early cut puts this off by one interval. */
  private long earlyFromMillis = Long.MIN_VALUE;

  public Coordinator(int self, Catalog catalog, RpcExchange exchange, Session session) {
    this.self = self;
    this.catalog = catalog;
    this.exchange = exchange;
    this.session = session;
    home = session.home;
    dueMillis = home.nowMillis();
    expiryDueMillis = dueMillis;
  }

  public void start() {
    var awaited = new Object();
    awaitedTick = awaited;
    home.onNextBeat(tickMillis(), () -> tickIf(awaited));
  }

  /** Takes a cut now, or once the one that is under way has ended. */
  public void hasten() {
    if (isHastened || !catalog.isLeader()) return;
    isHastened = true;
    var awaited = awaitedTick;
    if (awaited != null) home.execute(() -> tickIf(awaited));
  }

  private void tickIf(Object awaited) {
    if (!awaited.equals(awaitedTick)) return;
    awaitedTick = null;
    tick();
  }

  /** A tenant that replaces its keys all the time must not keep the cluster cutting. */
  private boolean takesEarlyCut() {
    long everyMillis = session.terms.everyMillis();
    if (!isHastened || failures > 0 || home.nowMillis() < earlyFromMillis) return false;
    earlyFromMillis =
        Math.max(earlyFromMillis, home.nowMillis() - (EARLY_CUTS - 1) * everyMillis) + everyMillis;
    return true;
  }

  /** Whether this node is the one to store the chain's cuts, and knows of no other site that is. */
  public boolean isWriter() {
    return catalog.isLeader() && tip.isOwn && !session.terms.isElsewhere();
  }

  /** The time of the last cut that it may have stored, or -1. */
  public long triedMillis() {
    return tip.triedMillis;
  }

  private long tickMillis() {
    return Math.max(1, session.terms.everyMillis() / TICKS_PER_CUT);
  }

  private void tick() {
    if (session.isOver()) return;
    if (!catalog.isLeader()) tip = new Tip();
    if (!catalog.isLeader() || (home.nowMillis() < dueMillis && !takesEarlyCut())) {
      start();
      return;
    }
    dueMillis = home.nowMillis() + session.terms.everyMillis() - tickMillis() / 2;
    isHastened = false;
    long knownMillis = tip.cutMillis;
    // Nothing is frozen while the store is down.
    session.errands.run(home, () -> look(knownMillis), this::begin, this::ended);
  }

  /** Gives the newest cut, if it is later than that. */
  private Optional<Manifest> look(long knownMillis) throws IOException {
    // A restore would take a copy's cut for the original's, and its expiry could delete theirs.
    if (session.terms.isElsewhere()) throw new IOException(ELSEWHERE);
    if (session.archive.isSealed()) throw new IOException("a restore has sealed the backup");
    var cuts = session.archive.cutsAfter(knownMillis);
    try {
      return cuts.isEmpty() ? Optional.empty() : Optional.of(session.archive.cut(cuts.getLast()));
    } catch (BadObjectException e) {
      LOG.warn("The backup begins anew, since {}", e.getMessage());
      return Optional.of(new Manifest(cuts.getLast(), List.of()));
    }
  }

  private void begin(Optional<Manifest> found) {
    if (session.isOver()) return;
    found.ifPresent(cut -> tip.adopt(cut, cut.timeMillis() <= session.terms.claimedMillis()));
    begunMillis = home.nowMillis();
    new Round(self, session, exchange, catalog, tip, this::ended).start(nodes());
  }

  private void ended(String problem) {
    if (session.isOver()) return;
    if (problem.isEmpty()) {
      if (failures >= FAILURES_TO_WARN) LOG.info("The backup takes cuts again");
      failures = 0;
    } else {
      if (++failures == FAILURES_TO_WARN) LOG.warn("The backup takes no cuts: {}", problem);
      // Each attempt freezes every group, so a lasting fault gets no more of them than cuts would.
      dueMillis = home.nowMillis() + Math.min(failures - 1, TICKS_PER_CUT - 1) * tickMillis();
    }
    // Also after a failure, or a store that is full would stay so.
    if (tip.isOwn && tip.triedMillis >= 0) expireIfDue();
    var news = news(problem);
    nodes().forEach(node -> exchange.ask(node, Protocol.TELL, news, tickMillis(), _ -> {}));
    start();
  }

  private News news(String problem) {
    long id = session.terms.id();
    if (problem.isEmpty()) return new News(id, tip.cutMillis, home.nowMillis() - begunMillis, "");
    // Another site's cut protects nothing here.
    if (!problem.equals(Round.FOREIGN)) session.hearOfCut(tip.cutMillis);
    var known = session.news();
    return new News(
        id, known.cutMillis(), known.ageMillis(), Ascii.truncate(problem, LONGEST_PROBLEM, "..."));
  }

  private void expireIfDue() {
    if (home.nowMillis() < expiryDueMillis) return;
    expiryDueMillis = Long.MAX_VALUE;
    long gapMillis =
        Math.min(CUTS_PER_EXPIRY * session.terms.everyMillis(), session.terms.keepMillis());
    long oldestMillis = tip.triedMillis - session.terms.keepMillis();
    var building = List.copyOf(tip.parts.values());
    Runnable over = () -> expiryDueMillis = home.nowMillis() + gapMillis;
    session.errands.run(
        home,
        () -> {
          Expiry.run(session.archive, oldestMillis, building);
          return true;
        },
        _ -> over.run(),
        problem -> {
          LOG.warn("Old cuts of the backup were not deleted: {}", problem);
          over.run();
        });
  }

  private List<Integer> nodes() {
    return catalog.topology().members().stream().map(Member::id).toList();
  }
}
