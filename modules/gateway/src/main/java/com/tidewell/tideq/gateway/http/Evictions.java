package com.tidewell.tideq.gateway.http;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One loop's connections, and which of them gives way to a new one. Some must, or whoever opened
 * enough of them would lock all others out.
 *
 * <p>To close one that is in use would fail its call, or race with its next. So that one is told to
 * leave with its next answer. It no longer counts meanwhile, and only a few may be leaving. Past
 * that an idle one is closed, or else the newest: an earlier one may have begun a call since.
 */
final class Evictions {
  /** How many connections of a kind are looked at. */
  private static final int TRIES = 64;

  /**
   * Every connection is unsigned until its first call has been read. If the last few were taken
   * too, each new client would oust the one before.
   */
  private static final int SIGNED_PER_SPARED = 16;

  /** The leaving must fit the files that a node keeps for connections in transit. */
  private static final int SIGNED_PER_LEAVING = 64;

  private static final int MOST_LEAVING = 64;

  /** Each has the next to look at first. */
  private final LinkedHashSet<Connection> unsigned = new LinkedHashSet<>();

  private final LinkedHashSet<Connection> signed = new LinkedHashSet<>();

  private final LinkedHashSet<Connection> leaving = new LinkedHashSet<>();

  private volatile int unsignedCount;

  /** Safe for any thread. */
  int unsigned() {
    return unsignedCount;
  }

  void add(Connection connection) {
    (connection.isSigned() ? signed : unsigned).add(connection);
    unsignedCount = unsigned.size();
  }

  /** Returns whether it counted. */
  boolean remove(Connection connection) {
    leaving.remove(connection);
    boolean found = signed.remove(connection) || unsigned.remove(connection);
    unsignedCount = unsigned.size();
    return found;
  }

  void promote(Connection connection) {
    if (unsigned.remove(connection)) signed.add(connection);
    unsignedCount = unsigned.size();
  }

  boolean isEmpty() {
    return unsigned.isEmpty() && signed.isEmpty() && leaving.isEmpty();
  }

  List<Connection> all() {
    return Stream.of(unsigned, signed, leaving).flatMap(Set::stream).toList();
  }

  /** Takes what {@link #pick} has given, once that has been removed. */
  void dismiss(Connection connection, long nowMillis) {
    if (!connection.isSigned() || isUnused(connection, nowMillis)) {
      connection.close();
      return;
    }
    leaving.add(connection);
    connection.retire();
    if (leaving.size() > Math.min(MOST_LEAVING, signed.size() / SIGNED_PER_LEAVING))
      leaving.stream().filter(Connection::isIdle).findFirst().orElse(connection).close();
  }

  /** Their next answers may never come. */
  void closeUnusedLeavers(long nowMillis) {
    leaving.stream().filter(each -> isUnused(each, nowMillis)).toList().forEach(Connection::close);
  }

  private static boolean isUnused(Connection connection, long nowMillis) {
    return connection.isIdle() && connection.isLingering(nowMillis);
  }

  /** One that has never carried a signed call, else an idle one, else a long call's. */
  @Nullable Connection pick(long nowMillis) {
    boolean few = unsigned.size() <= signed.size() / SIGNED_PER_SPARED;
    var found = few ? null : pickFrom(unsigned, nowMillis);
    if (found == null) found = pickFrom(signed, nowMillis);
    return found == null && few ? pickFrom(unsigned, nowMillis) : found;
  }

  /**
   * Of the idle, one that has long been so, as its client is least likely to be using it just now.
   * Of the long calls, that of the tenant with the most connections.
   */
  private static @Nullable Connection pickFrom(SequencedSet<Connection> line, long nowMillis) {
    Connection idle = null;
    Connection best = null;
    for (int tries = Math.min(TRIES, line.size()); tries > 0; tries--) {
      var next = line.removeFirst();
      line.add(next);
      if (isUnused(next, nowMillis)) return next;
      if (next.isIdle() && idle == null) idle = next;
      if (next.isLingering(nowMillis)
          && (best == null || next.tenantsConnections() > best.tenantsConnections())) best = next;
    }
    return idle != null ? idle : best;
  }
}
