package com.tidewell.tideq.raft.snapshot;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.raft.Verdict;
import com.tidewell.tideq.raft.message.Message.Digest;
import com.tidewell.tideq.raft.message.Message.DigestRequest;
import com.tidewell.tideq.raft.replica.Core;
import com.tidewell.tideq.raft.replica.Group;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compares the replicas: each hashes its pages at one entry, and the leader collects the hashes.
 */
public final class Verifier {
  /** A comparison that this replica began. It waits as long as some member is still hashing. */
  private static final class Comparison {
    private final long index;
    private final long term;
    private final List<Integer> members;
    private final Consumer<Verdict> done;
    private final Map<Integer, Bytes> hashes = new TreeMap<>();
    private int quietTicks;

    Comparison(Core<?> core, Consumer<Verdict> done) {
      index = core.log.lastIndex();
      term = core.term();
      members = List.copyOf(core.log.membership().seats().keySet());
      this.done = done;
    }
  }

  private final Core<?> core;
  private final Group group;
  private @Nullable PageHasher hasher;
  private @Nullable Comparison comparison;

  public Verifier(Core<?> core) {
    this.core = core;
    group = core.group;
  }

  public void begin(Consumer<Verdict> done) {
    var leadership = core.leadership();
    if (leadership == null || comparison != null) {
      var members = List.copyOf(core.log.membership().seats().keySet());
      group.loop.execute(() -> done.accept(new Verdict(0, List.of(), List.of(), members)));
      return;
    }
    leadership.appendVerify();
    comparison = new Comparison(core, done);
  }

  public void applied(long index) {
    // With no leader this is a replay, and whoever asked has stopped waiting.
    if (core.leader() == 0) return;
    if (hasher != null) hasher.stop();
    core.machine.save();
    hasher = new PageHasher(group, index, core.tables.live().freeze());
  }

  public void onRequest(int node, DigestRequest request) {
    if (hasher == null || hasher.index() != request.index()) return;
    var digest = new Digest(core.term(), hasher.index(), hasher.hash());
    if (node == group.self) onDigest(node, digest);
    else group.send(node, digest);
  }

  public void onDigest(int node, Digest digest) {
    if (comparison == null || comparison.index != digest.index()) return;
    comparison.quietTicks = 0;
    if (digest.hash().length() > 0) comparison.hashes.put(node, digest.hash().compact());
  }

  public void tick() {
    var current = comparison;
    if (current == null) return;
    if (current.term != core.term()
        || current.hashes.keySet().containsAll(current.members)
        || ++current.quietTicks > group.ticks(group.settings.requestMillis())) {
      finish(current);
      return;
    }
    var request = new DigestRequest(current.term, current.index);
    for (int node : current.members) {
      if (current.hashes.containsKey(node)) continue;
      if (node == group.self) onRequest(node, request);
      else group.send(node, request);
    }
  }

  public void close() {
    if (hasher != null) hasher.stop();
    if (comparison != null) finish(comparison);
  }

  private void finish(Comparison ended) {
    comparison = null;
    var own = ended.hashes.get(group.self);
    var equal = new ArrayList<Integer>();
    var different = new ArrayList<Integer>();
    var unchecked = new ArrayList<Integer>();
    for (int node : ended.members) {
      var hash = ended.hashes.get(node);
      if (own == null || hash == null) unchecked.add(node);
      else if (hash.equals(own)) equal.add(node);
      else different.add(node);
    }
    boolean isCutShort = own == null || (ended.term != core.term() && !unchecked.isEmpty());
    var verdict = new Verdict(isCutShort ? 0 : ended.index, equal, different, unchecked);
    group.loop.execute(() -> ended.done.accept(verdict));
  }
}
