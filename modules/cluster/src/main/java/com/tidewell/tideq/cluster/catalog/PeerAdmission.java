package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Greeter;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Adds the catalog's part to each greeting between nodes. A removed node is told so, and no message
 * passes to or from it. Any other hears of the latest change of access that its peer knows of.
 */
public final class PeerAdmission implements Greeter {
  private record Greeting(boolean youAreRemoved, long accessRevision, Site site, Bytes inner)
      implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.bool(youAreRemoved).number(accessRevision).value(site).raw(inner);
    }

    static Greeting decode(Bytes bytes) {
      var in = new Decoder(bytes);
      return new Greeting(in.bool(), in.number(), Site.decode(in), in.rest());
    }
  }

  private final int self;
  private final Site firstSite;
  private final IntPredicate isReaddressed;
  private final Greeter inner;

  /** Set late, since the catalog needs the network, and the network its greeter. */
  private volatile @Nullable Revocations revocations;

  private volatile @Nullable Topology topology;

  public PeerAdmission(int self, List<Member> founders, IntPredicate isReaddressed, Greeter inner) {
    this.self = self;
    firstSite = Site.of(founders);
    this.isReaddressed = isReaddressed;
    this.inner = inner;
  }

  /** Call it before the node is reachable. */
  public void follow(Catalog catalog) {
    revocations = catalog.revocations();
    topology = catalog.topology();
  }

  @Override
  public Bytes greeting(int peer) {
    var known = revocations;
    long revision = known == null || known.isRemoved(peer) ? 0 : known.accessRevision();
    // A new node has yet to hear which founders were removed.
    var told = site().without(this::isRemoved);
    return new Greeting(isRemoved(peer), revision, told, inner.greeting(peer)).toBytes();
  }

  @Override
  public @Nullable String objection(int peer, Bytes greeting) {
    var theirs = Greeting.decode(greeting);
    return sharesSite(peer, theirs.site) || onlyTellsOfRemoval(peer, theirs)
        ? null
        : "node %d has a founder at another address than this node has, so one of the two may belong to a copy of the cluster. If nodes have moved, make 'founders' the same in every node.yaml. For a new proxy, see 'New addresses' in docs/operations/cluster.md"
            .formatted(peer);
  }

  /**
   * Nobody tells a removed node of moves, and no message passes on its link. Most founders must
   * still agree, or a copy of the cluster could stop a node of the original.
   */
  private boolean onlyTellsOfRemoval(int peer, Greeting theirs) {
    var known = topology;
    boolean isCalledBack = known != null && known.peerAddress(peer) != null;
    return (isRemoved(peer) || (theirs.youAreRemoved && isCalledBack))
        && site().mostlyAgreesWith(theirs.site, this::isRemoved);
  }

  /** A node whose address is known is also called back there. Any other has only its word. */
  private boolean sharesSite(int peer, Site told) {
    var own = site();
    var known = topology;
    if (known == null || known.peerAddress(peer) == null)
      return own.agreesWith(told, this::isRemoved);
    // Settings drift apart on a founder once it is removed, but all agreed on the last one.
    if (own.hasNoFounderLeft(this::isRemoved)) return own.overlaps(told, this::isRemoved);
    return own.agreesButForProxies(told, this::isRemoved, this::mayBeProxied)
        && ((own.hasFounder(self) && own.hasFounder(peer)) || own.overlaps(told, this::isRemoved));
  }

  /**
   * A copy's node begins with the original's addresses, so only an edit makes its own differ. One
   * of a node's own address is left to the call back, so that it can move behind its proxies.
   */
  private boolean mayBeProxied(int founder) {
    return founder == self || !isReaddressed.test(founder);
  }

  @Override
  public void greeted(int peer, Bytes greeting, Runnable proceed) {
    // A removed node is no witness either. It still gets its answer, which tells it why.
    if (isRemoved(peer)) proceed.run();
    else inner.greeted(peer, Greeting.decode(greeting).inner, proceed);
  }

  @Override
  public long stamp() {
    return inner.stamp();
  }

  @Override
  public Meeting meet(int peer, Bytes said, Bytes heard) {
    var theirs = Greeting.decode(heard);
    var known = revocations;
    if (known != null && !known.isRemoved(peer)) {
      if (theirs.youAreRemoved) known.learnOfRemoval();
      else known.hear(peer, theirs.accessRevision);
    }
    var meeting = inner.meet(peer, Greeting.decode(said).inner, theirs.inner);
    return new Meeting() {
      @Override
      public void stamped(long stamp) {
        meeting.stamped(stamp);
      }

      @Override
      public boolean isStale() {
        return theirs.youAreRemoved
            || isRemoved(peer)
            || isRemoved(self)
            || (known != null && known.isForgotten())
            || meeting.isStale();
      }
    };
  }

  private Site site() {
    var known = topology;
    return known == null ? firstSite : Site.of(known.founders());
  }

  private boolean isRemoved(int node) {
    var known = revocations;
    return known != null && known.isRemoved(node);
  }
}
