package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Which keys and nodes this node knows to be shut out. Safe for any thread. */
public final class Revocations {
  private record Sources(CatalogCopy copy, Gossip gossip) {}

  private final int self;
  private final Loop home;
  private final Tables tables;
  private final Topology topology;
  private final CompletableFuture<Boolean> removal = new CompletableFuture<>();
  private volatile @Nullable Sources sources;
  private volatile boolean selfRemoved;

  Revocations(int self, Loop home, Tables tables, Topology topology) {
    this.self = self;
    this.home = home;
    this.tables = tables;
    this.topology = topology;
  }

  /** Call it on the home loop, once the copy is loaded. */
  void start(CatalogCopy copy, Gossip gossip) {
    sources = new Sources(copy, gossip);
    if (copy.isMarkedRemoved() || isListedAsRemoved(self)) learnOfRemoval();
    tables.members.listen((_, _, _) -> {
      if (isListedAsRemoved(self)) learnOfRemoval();
    });
  }

  /** The task runs once this node knows that it has been removed, and will not forget it. */
  public void whenRemoved(Runnable task) {
    var _ = removal.thenRunAsync(task, home);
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

  private boolean isListedAsRemoved(int node) {
    var member = topology.member(node);
    return member != null && member.role() == Member.Role.REMOVED;
  }
}
