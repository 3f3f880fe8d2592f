package com.tidewell.tideq.simulator.clients;

import com.google.common.collect.Range;
import com.tidewell.tideq.backup.archive.Archive;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.simulator.world.Dice;
import com.tidewell.tideq.simulator.world.Shape;
import com.tidewell.tideq.simulator.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The queues of a run, and a mix of calls on them that the seed picks. */
public final class Workload {
  private static final int MOST_OPEN_ATTEMPTS = 60;
  static final long PATIENCE_MILLIS = 120_000;

  /** Lower seeds have no wide queue, so that those which once failed replay as they did. */
  public static final long FIRST_WIDE_SEED = 1_000_000;

  /** The million seeds from this one on search their queues, and remove messages by ID. */
  public static final long FIRST_REMOVING_SEED = 6_000_000;

  /** The million seeds from this one on may have a second tenant, which hoards leases. */
  public static final long FIRST_HOARDING_SEED = 8_000_000;

  /** The million seeds from this one on have a second tenant, which floods. */
  public static final long FIRST_FLOODING_SEED = 9_000_000;

  /**
   * In each million seeds, those from this one on use groups in standard queues, and long delays.
   */
  public static final long FIRST_GROUPED_SEED = 500_000;

  /** In each million, the 10,000 from this one on have wrong client clocks and late receives. */
  public static final long FIRST_LATE_SEED = 200_000;

  /** In each million seeds, those from this one on have an operator who replaces a tenant. */
  public static final long FIRST_OPERATED_SEED = 990_000;

  private final World world;
  private final Dice dice;
  private final History history;
  private final Wire wire;
  private final Client client;
  private final Senders senders;
  private final Workers workers;
  private final Inspectors inspectors;
  private final Tenant tenant;

  /** Each action stands here as many times as its weight. */
  private final List<Runnable> actions = new ArrayList<>();

  private final int busyGapMicros;
  private @Nullable Redrives redrives;
  private @Nullable LeaseHoarder leaseHoarder;
  private @Nullable Flooder flooder;
  private @Nullable QuietGroups quietGroups;
  private @Nullable Publishers publishers;
  private @Nullable PassingSubscriber passingSubscriber;
  private @Nullable CatalogFiller catalogFiller;
  private final Map<TestQueue, Widening> widenings = new HashMap<>();
  private int gapMicros;
  private int generation;

  public Workload(World world, History history) {
    this.world = world;
    this.history = history;
    dice = world.dice;
    wire = new Wire(world);
    client = new Client(world, dice, wire, history);
    senders = new Senders(client);
    workers = new Workers(client);
    inspectors = new Inspectors(client);
    tenant = new Tenant(client);
    busyGapMicros = dice.between(20_000, 80_000);
  }

  static boolean hasGroups(World world) {
    return world.simulation.seed() % 1_000_000 >= FIRST_GROUPED_SEED;
  }

  static boolean hasLateCalls(World world) {
    return world.simulation.seed() % 1_000_000 / 10_000 == FIRST_LATE_SEED / 10_000;
  }

  public static boolean hasRemovals(World world) {
    return world.simulation.seed() / 1_000_000 == FIRST_REMOVING_SEED / 1_000_000;
  }

  public void createQueues() {
    serve(tenant.declare("orders", false, null), dice.between(8, 20));
    // Hardly read, so that its messages outlive their neighbours and are evacuated.
    serve(tenant.declare("backlog", false, null), dice.between(0, 1));
    if (dice.oneIn(2)) serve(tenant.declare("routes.fifo", true, null), dice.between(4, 20));
    if (dice.oneIn(2)) {
      boolean fifo = dice.oneIn(3);
      var dead = tenant.declare("dead-jobs", fifo, null);
      serve(tenant.declare("jobs", fifo, dead), dice.between(8, 20));
      weigh(dice.between(0, 4), () -> workers.work(dead));
      weigh(2, () -> inspectors.count(dead, () -> {}));
      weigh(1, () -> inspectors.list(dead));
      removeFrom(() -> dead);
    }
    if (world.simulation.seed() >= FIRST_WIDE_SEED) serveWide(tenant.declare("wide", false, null));
    if (dice.oneIn(4) || world.store != null) {
      redrives = new Redrives(client, tenant, "invoices", false);
      weigh(30, redrives::act);
    }
    if (dice.oneIn(4)) weigh(8, new Expiry(client, tenant)::act);
    if (dice.oneIn(4)) weigh(8, new Repeaters(client, tenant)::act);
    if (CatalogFiller.canFill(world.shape) && dice.oneIn(2)) {
      catalogFiller = new CatalogFiller(client);
      catalogFiller.begin();
      weigh(20, catalogFiller::act);
    }
    if (hasGroups(world) && dice.oneIn(3)) {
      quietGroups = new QuietGroups(client, tenant);
      weigh(30, quietGroups::act);
    }
    if (world.simulation.seed() % 1_000_000 >= FIRST_OPERATED_SEED)
      weigh(8, new Operator(client)::act);
    weigh(dice.between(2, 12), senders::resend);
    weigh(dice.between(2, 12), workers::useOldReceipt);
    weigh(dice.between(0, 2), tenant::passThrough);
    if (world.simulation.seed() / 1_000_000 == FIRST_HOARDING_SEED / 1_000_000
        && LeaseHoarder.fits(world)) {
      leaseHoarder = new LeaseHoarder(client);
      leaseHoarder.takeAllItCan();
      weigh(dice.between(2, 10), leaseHoarder::act);
    }
    if (world.simulation.seed() / 1_000_000 == FIRST_FLOODING_SEED / 1_000_000)
      flooder = new Flooder(client);
    if (hasTopics()) serveTopics();
  }

  public boolean hasTopics() {
    return Shape.hasTopics(world.simulation.seed());
  }

  private void serveTopics() {
    publishers = new Publishers(client, tenant);
    weigh(dice.between(10, 40), publishers::publish);
    weigh(dice.between(1, 5), publishers::repeat);
    weigh(dice.between(1, 4), publishers::comeOrGo);
    weigh(dice.between(0, 1), publishers::changeADelay);
    for (var queue : publishers.queues()) {
      weigh(dice.between(4, 16), () -> workers.work(queue));
      weigh(1, () -> inspectors.count(queue, () -> {}));
      weigh(1, () -> inspectors.list(queue));
    }
    passingSubscriber = new PassingSubscriber(client);
    weigh(dice.between(1, 4), passingSubscriber::act);
  }

  /** From now on all calls go to new queues, between which messages move. */
  public List<Redrives> turnToRedrives() {
    var pairs =
        List.of(
            new Redrives(client, tenant, "refunds", false),
            new Redrives(client, tenant, "payouts", dice.oneIn(2)));
    dice.anyOf(pairs).nameDestinations();
    actions.clear();
    pairs.forEach(pair -> actions.add(pair::act));
    return pairs;
  }

  /** Calls come in bursts, over connections that fail. */
  public void hustle() {
    wire.flaky = true;
    pace(busyGapMicros);
    if (flooder == null) return;
    for (int floods = dice.between(1, 3); floods > 0; floods--)
      world.simulation.afterMillis(dice.between(0, 5_000), flooder::strike);
  }

  /** A call every few seconds, for letting minutes pass cheaply. */
  public void trickle() {
    wire.flaky = false;
    pace(4_000_000);
  }

  /** Starts nothing new, and lets the calls under way and their retries end. */
  public void rest() {
    wire.flaky = false;
    generation++;
    awaitAnswers();
  }

  /** Demands that every call succeeds for a while, through any node but the one named, or 0. */
  public void demandService(int downNode, long millis) {
    wire.shunned = downNode;
    long fromNanos = world.nowNanos();
    wire.flaky = false;
    wire.backPressure.watching = true;
    if (flooder != null && dice.oneIn(2)) flooder.strike();
    pace(busyGapMicros);
    world.simulation.runFor(millis);
    rest();
    wire.backPressure.watching = false;
    history.healthy(fromNanos);
    wire.shunned = 0;
  }

  /** Gives what sends new messages under some dedup keys in use now, once they have expired. */
  public Runnable keysToReuse() {
    var batches = senders.acknowledged().stream().distinct().limit(20).toList();
    return () -> batches.forEach(senders::reuseKey);
  }

  /** Empties every queue. Dead-letter queues were declared first, and so go last. */
  public void drain() {
    tenant.tidyUp();
    if (catalogFiller != null) catalogFiller.check();
    if (redrives != null) redrives.drain();
    if (passingSubscriber != null) passingSubscriber.finish();
    if (publishers != null) publishers.drain();
    for (var queue : tenant.queues().reversed()) {
      var empty = new AtomicBoolean();
      world.demand(
          "drain " + queue.name(),
          PATIENCE_MILLIS,
          () -> {
            var widening = widenings.get(queue);
            if (widening != null) widening.lookUp();
            workers.clear(widening == null ? queue : widening.anyPart());
            inspectors.count(queue, () -> empty.set(true));
            world.simulation.runFor(200);
            return empty.get();
          });
      history.add(new Event.Drained(queue.id()));
    }
    if (quietGroups != null) quietGroups.drain();
    if (leaseHoarder != null) leaseHoarder.leave();
    if (flooder != null) flooder.drainAndCheck();
    awaitAnswers();
  }

  /** For a healthy cluster. */
  public void makeRoomInCatalog() {
    if (catalogFiller != null) catalogFiller.leave();
  }

  /**
   * Empties another site, which was restored from a cut of this one that was taken in that time.
   */
  public void checkRestored(World site, Archive archive, Range<Long> nanos, long readyNanos) {
    new RestoredSite(site, archive, history, tenant.declared(), nanos, readyNanos).check(redrives);
  }

  private void awaitAnswers() {
    world.demand("every call is answered", PATIENCE_MILLIS, () -> wire.openAttempts() == 0);
  }

  private void serve(TestQueue queue, int receiveWeight) {
    weigh(dice.between(6, 20), () -> senders.send(queue));
    weigh(receiveWeight, () -> workers.work(queue));
    weigh(dice.between(1, 8), () -> inspectors.countOrScrape(queue));
    weigh(dice.between(1, 2), () -> inspectors.list(queue));
    weigh(dice.between(1, 3), () -> inspectors.read(queue));
    if (dice.oneIn(3)) weigh(1, () -> inspectors.purge(queue));
    if (dice.oneIn(3)) weigh(1, () -> tenant.retag(queue));
    removeFrom(() -> queue);
  }

  private void serveWide(TestQueue queue) {
    var widening = new Widening(client, queue);
    widenings.put(queue, widening);
    weigh(dice.between(20, 40), () -> senders.send(queue));
    weigh(dice.between(8, 30), () -> workers.work(widening.anyPart()));
    weigh(dice.between(2, 8), () -> inspectors.countOrScrape(queue));
    weigh(dice.between(1, 3), () -> inspectors.read(widening.anyPart()));
    weigh(dice.between(0, 2), () -> inspectors.purge(queue));
    weigh(dice.between(1, 2), widening::widen);
    weigh(1, widening::lookUp);
    weigh(10, senders::resend);
    removeFrom(widening::anyPart);
    if (!hasLateCalls(world)) return;
    var late = new LateReceivers(client, queue);
    weigh(8, late::retry);
    weigh(8, late::arriveLate);
    weigh(20, senders::resend);
  }

  private void removeFrom(Supplier<TestQueue> queue) {
    if (hasRemovals(world))
      weigh(dice.between(2, 10), () -> new Removers(client).deleteOne(queue.get()));
  }

  private void weigh(int weight, Runnable action) {
    actions.addAll(Collections.nCopies(weight, action));
  }

  private void pace(int meanGapMicros) {
    gapMicros = meanGapMicros;
    act(++generation);
  }

  private void act(int ofGeneration) {
    if (ofGeneration != generation) return;
    if (wire.openAttempts() < MOST_OPEN_ATTEMPTS) dice.anyOf(actions).run();
    int delayMicros = dice.oneIn(2) ? dice.anyScale(2_000) : dice.between(0, 2 * gapMicros);
    world.simulation.afterMicros(delayMicros, () -> act(ofGeneration));
  }
}
