package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.storage.Location;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets bodies from the other replicas, checks them against the index, and stores them here.
 *
 * <p>Invariant: <b>only the leader's word ends the search for a body, and only this replica's own
 * log ends its gap.</b> Any other replica may have diverged without knowing it, and its releases
 * then never happened.
 */
final class BodyFetcher {
  /**
   * What came of asking each replica once.
   *
   * @param onlyBody what was fetched, if just one was wanted
   * @param missing those that were neither fetched nor released by the leader
   * @param saidReleased how many of them the last to answer has released all the same
   * @param lackingNodes the nodes that answered, and did not give the missing ones
   * @param unsureNodes those of them that have a copy of some, which they cannot read now
   * @param wasTurnedAway whether some replica was too busy to look
   * @param showsDamage whether one of those that lack them should have had them all
   */
  record Result(
      @Nullable Bytes onlyBody,
      List<BodyRef> missing,
      int saidReleased,
      List<Integer> lackingNodes,
      Set<Integer> unsureNodes,
      boolean wasTurnedAway,
      boolean showsDamage) {
    static final Result NOTHING_MISSING =
        new Result(null, List.of(), 0, List.of(), Set.of(), false, false);
  }

  private static final Logger LOG = LoggerFactory.getLogger(BodyFetcher.class);

  private final StreamContext context;
  private final BooleanSupplier isFilling;
  private final Map<Long, Round> waiting = new TreeMap<>();
  private final Silences silences = new Silences();

  /** The node that last gave a body. Asking it first avoids waiting for one that is down. */
  private int helpfulNode;

  BodyFetcher(StreamContext context, BooleanSupplier isFilling) {
    this.isFilling = isFilling;
    this.context = context;
  }

  int helpfulNode() {
    return helpfulNode;
  }

  void fetch(List<BodyRef> wanted, long timeoutMillis, Consumer<Result> done) {
    fetch(wanted, helpfulNode, /* mayBeLost= */ false, timeoutMillis, () -> {}, done);
  }

  /**
   * Asks one replica after another for what is still missing, starting with this node.
   *
   * @param mayBeLost whether they are from before an accepted loss. Once one replica has denied
   *     them, they do not wait for one that has long been silent.
   * @param afterFirst runs once the first is no longer waited for
   */
  void fetch(
      List<BodyRef> wanted,
      int firstNode,
      boolean mayBeLost,
      long timeoutMillis,
      Runnable afterFirst,
      Consumer<Result> done) {
    var nodes = context.otherReplicas(firstNode).iterator();
    var round = new Round(wanted, nodes, timeoutMillis, afterFirst, done);
    round.mayBeLost = mayBeLost;
    round.askNext();
  }

  void fetchOnlyFrom(int node, List<BodyRef> wanted, long timeoutMillis, Consumer<Result> done) {
    var round = new Round(wanted, List.of(node).iterator(), timeoutMillis, () -> {}, done);
    round.isAside = true;
    round.askNext();
  }

  /** Asks that node for a body that is on its way from another too, and so does not store it. */
  void probe(int node, BodyRef ref, long timeoutMillis, Consumer<Result> done) {
    var round = new Round(List.of(ref), List.of(node).iterator(), timeoutMillis, () -> {}, done);
    round.isAside = true;
    round.stores = false;
    round.askNext();
  }

  /** Stores true copies, but for those that are released or have come by another way meanwhile. */
  void keep(List<BodyRef> refs, List<Bytes> bodies, Runnable done) {
    var wanted = new ArrayList<BodyRef>(refs.size());
    var copies = new ArrayList<Bytes>(refs.size());
    for (int i = 0; i < refs.size(); i++) {
      if (!isWanted(refs.get(i))) continue;
      wanted.add(refs.get(i));
      copies.add(bodies.get(i));
    }
    context
        .storage()
        .copy(
            copies,
            places -> {
              for (int i = 0; i < places.size(); i++) {
                if (isWanted(wanted.get(i))) place(wanted.get(i), places.get(i));
              }
              done.run();
            });
  }

  private boolean isLive(BodyRef ref) {
    return !context.isClosed() && !context.index().isReleased(ref.subject(), ref.sequence());
  }

  /** The index that a snapshot is about to replace says nothing of that snapshot's bodies. */
  private boolean isReleasedHere(BodyRef ref) {
    return !context.isPreparingSnapshot() && !isLive(ref);
  }

  private boolean isWanted(BodyRef ref) {
    return isLive(ref) && context.bodies().lacks(ref);
  }

  private void place(BodyRef ref, Location copy) {
    var store = context.bodies();
    boolean repairs = store.gaps().has(ref.subject(), ref.sequence());
    if (ref.sequence() > context.index().subject(ref.subject()).last) store.expectAhead();
    store.place(ref.subject(), ref.sequence(), copy);
    // A lost segment means thousands of repairs, so only the 1st, 2nd, 4th and so on are logged.
    if (repairs && !isFilling.getAsBoolean() && Long.bitCount(store.gaps().filledCount()) == 1) {
      LOG.warn(
          "Group {} repaired message {} of subject {} ({} repairs so far)",
          context.group(),
          ref.sequence(),
          ref.subject(),
          store.gaps().filledCount());
    }
  }

  void receive(int node, BodyMessage.Reply reply) {
    silences.heard(node);
    var round = waiting.remove(reply.id());
    if (round != null) round.take(node, reply.answers());
  }

  /** Ends every fetch with what it has. */
  void close() {
    var rounds = List.copyOf(waiting.values());
    waiting.clear();
    rounds.forEach(Round::askNext);
  }

  private final class Round {
    private final Iterator<Integer> nodes;
    private final long timeoutMillis;
    private final Runnable afterFirst;
    private final Consumer<Result> done;
    private final boolean wantsOne;
    private final List<Integer> lackingNodes = new ArrayList<>();
    private final Set<Integer> unsureNodes = new TreeSet<>();
    private List<BodyRef> missing;
    private @Nullable Bytes onlyBody;
    private int asked;
    private int saidReleased;
    private boolean stores = true;

    /** Whether it leaves {@link #helpfulNode} as it is. */
    private boolean isAside;

    private boolean mayBeLost;
    private boolean wasTurnedAway;
    private boolean showsDamage;

    Round(
        List<BodyRef> wanted,
        Iterator<Integer> nodes,
        long timeoutMillis,
        Runnable afterFirst,
        Consumer<Result> done) {
      this.missing = wanted;
      this.wantsOne = wanted.size() == 1;
      this.nodes = nodes;
      this.timeoutMillis = timeoutMillis;
      this.afterFirst = afterFirst;
      this.done = done;
    }

    void askNext() {
      boolean ends = missing.isEmpty() || !nodes.hasNext() || context.isClosed();
      if (asked == 1 || (asked == 0 && ends)) afterFirst.run();
      asked++;
      if (ends) {
        done.accept(
            new Result(
                onlyBody,
                missing,
                saidReleased,
                lackingNodes,
                unsureNodes,
                wasTurnedAway,
                showsDamage));
        return;
      }
      int node = nodes.next();
      if (showsDamage && mayBeLost && !silences.isWorthAsking(node, context.loop().nowMillis())) {
        askNext();
        return;
      }
      // Random, so that a reply to this node's previous process matches nothing.
      long id = context.loop().random().nextLong();
      waiting.put(id, this);
      context.send(node, new BodyMessage.Request(id, missing));
      expireLater(id, node, timeoutMillis);
    }

    void take(int node, List<BodyMessage.Answer> answers) {
      if (answers.size() != missing.size()) {
        wasTurnedAway = true;
        askNext();
        return;
      }
      int leader = context.replica().leader();
      saidReleased = 0;
      var stillMissing = new ArrayList<BodyRef>();
      var refs = new ArrayList<BodyRef>(answers.size());
      var bodies = new ArrayList<Bytes>(answers.size());
      for (int i = 0; i < answers.size(); i++) {
        var ref = missing.get(i);
        var answer = answers.get(i);
        if (answer.status() == BodyMessage.Status.HERE && ref.matches(answer.body())) {
          refs.add(ref);
          bodies.add(answer.body());
          if (!isAside) helpfulNode = node;
        } else if (answer.status() != BodyMessage.Status.RELEASED) {
          stillMissing.add(ref);
          if (answer.status() == BodyMessage.Status.HERE) unsureNodes.add(node);
        } else if (node != leader && !isReleasedHere(ref)) {
          stillMissing.add(ref);
          saidReleased++;
        }
      }
      missing = stillMissing;
      // With no leader to deny the release, such a body must not be called lost.
      if (saidReleased == 0 || leader != 0) lackingNodes.add(node);
      showsDamage |=
          answers.stream().noneMatch(each -> each.status() == BodyMessage.Status.NOT_YET);
      var only = wantsOne && !bodies.isEmpty() ? Bytes.wrap(bodies.getFirst().toArray()) : null;
      keep(
          stores ? refs : List.of(),
          bodies,
          () -> {
            if (only != null && isLive(refs.getFirst())) onlyBody = only;
            askNext();
          });
    }
  }

  /** The timer holds only the ID, so it keeps no fetched body alive. */
  private void expireLater(long id, int node, long timeoutMillis) {
    context.later(
        timeoutMillis,
        () -> {
          var round = waiting.remove(id);
          if (round == null) return;
          silences.expired(node, timeoutMillis);
          round.askNext();
        });
  }
}
