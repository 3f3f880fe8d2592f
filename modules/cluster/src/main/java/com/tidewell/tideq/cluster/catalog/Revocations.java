package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.api.CallContext;
import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Which keys and nodes this node knows to be shut out. Safe for any thread. */
public final class Revocations {
  private record Sources(CatalogCopy copy, Gossip gossip) {}

  private final int self;
  private final Loop home;
  private final Tables tables;
  private final Topology topology;
  private final CompletableFuture<Boolean> removal = new CompletableFuture<>();
  private final CompletableFuture<Boolean> forgotten = new CompletableFuture<>();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private volatile @Nullable Sources sources;
  private volatile boolean selfRemoved;
  private boolean announcing;

  Revocations(int self, Loop home, Tables tables, Topology topology) {
    this.self = self;
    this.home = home;
    this.tables = tables;
    this.topology = topology;
  }

  /** Call it on the home loop, once the copy is loaded. */
  void start(CatalogCopy copy, Gossip gossip) {
    sources = new Sources(copy, gossip);
    tables.keys.listen((_, before, after) -> {
      if (before != null && !before.equals(after)) announceSoon();
    });
    tables.accounts.listen((_, before, after) -> {
      if (isActive(before) && !isActive(after)) announceSoon();
    });
    if (copy.isMarkedRemoved() || isListedAsRemoved(self)) learnOfRemoval();
    tables.members.listen((_, _, _) -> {
      if (isListedAsRemoved(self)) learnOfRemoval();
    });
  }

  /**
   * Writes the {@link KeyUse} of a key that this node's copy has just shown to work, or of none.
   */
  public void writeUse(CallContext call, Encoder out) {
    var known = sources;
    if (known == null || call.keyId().isEmpty()) KeyUse.write(out, "", 0, KeyUse.NEVER);
    else KeyUse.write(out, call.keyId(), call.owner(), known.copy.newestShown());
  }

  /** As the next, for an encoded use. It looks up nothing unless some key has changed since. */
  public @Nullable Refusal objection(Decoder use) {
    if (KeyUse.peekAsOf(use) >= accessRevision()) return null;
    return objection(
        KeyUse.decode(new Decoder().borrow(use.array(), use.position(), use.remaining())));
  }

  /** Null unless this node knows all that the gateway did, and that the key does not work there. */
  public @Nullable Refusal objection(KeyUse use) {
    var known = sources;
    if (known == null || known.copy.wholeThrough() < use.asOf()) return null;
    var key = tables.keys.get(use.keyId());
    if (key == null || !key.worksAt(home.wallMillis())) return Refusal.NO_SUCH_KEY;
    boolean works =
        isActive(tables.accounts.get(key.account())) && isActive(tables.accounts.get(use.owner()));
    return works ? null : Refusal.TENANT_SUSPENDED;
  }

  /** A whole copy of this revision lacks no change that this node has shown. */
  public long newestShown() {
    return Invariant.present(sources, "the copy").copy.newestShown();
  }

  /** As {@link Gossip#confirm}. The answer comes on the home loop. */
  public void confirm(long revision, Set<Integer> excused, Consumer<List<Integer>> silent) {
    var known = Invariant.present(sources, "the copy");
    home.execute(() -> known.gossip.confirm(revision, excused, silent));
  }

  /** Has this node and that one compare their copies, since one has proved to be behind. */
  public void inform(int node) {
    var known = sources;
    if (known != null) home.execute(() -> known.gossip.inform(node));
  }

  /**
   * Adds a listener that runs on the home loop when a key may have stopped working.
   *
   * @return what removes it
   */
  public Runnable onRevocation(Runnable listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  /** The task runs once this node knows that it has been removed, and will not forget it. */
  public void whenRemoved(Runnable task) {
    var _ = removal.thenRunAsync(task, home);
  }

  /**
   * The task runs once this node has met a catalog that has forgotten it: see {@link Enrolment}.
   */
  public void whenForgotten(Runnable task) {
    var _ = forgotten.thenRunAsync(task, home);
  }

  /** It is not recorded, so that the node can take part in a better restoration. */
  void learnOfBeingForgotten() {
    forgotten.complete(true);
  }

  boolean isForgotten() {
    return forgotten.isDone();
  }

  /** Whether the copy has never listed that node. A new one is listed within moments. */
  public boolean isStranger(int node) {
    return node != self && topology.member(node) == null;
  }

  public boolean isRemoved(int node) {
    return node == self ? selfRemoved : isListedAsRemoved(node);
  }

  /** The revision of the latest change of a key, a tenant or a node that the copy may show. */
  long accessRevision() {
    var known = sources;
    return known == null ? 0 : known.copy.accessRevision();
  }

  void hear(int node, long accessRevision) {
    var known = sources;
    if (known != null && accessRevision > known.copy.revision())
      home.execute(() -> known.gossip.hear(node, accessRevision));
  }

  void learnOfRemoval() {
    if (selfRemoved) return;
    selfRemoved = true;
    home.execute(() ->
        Invariant.present(sources, "the copy").copy.markRemoved(() -> removal.complete(true)));
  }

  /** Once the whole page of changes is shown. */
  private void announceSoon() {
    if (announcing) return;
    announcing = true;
    home.execute(() -> {
      announcing = false;
      listeners.forEach(Runnable::run);
    });
  }

  private static boolean isActive(@Nullable Tenant tenant) {
    return tenant != null && tenant.state() == Tenant.State.ACTIVE;
  }

  private boolean isListedAsRemoved(int node) {
    var member = topology.member(node);
    return member != null && member.role() == Member.Role.REMOVED;
  }
}
