package com.tidewell.tideq.cluster;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.DedupKey;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.stream.ReplicatedStream;
import com.tidewell.tideq.stream.Stream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.zip.GZIPOutputStream;

/**
 * Makes the files beside it, for {@code HalfDoneSalvageTest}. It is no part of this build: compile
 * and run it with the classes and test classes of release 0.2.0.
 *
 * <p>Arguments: a directory, a history, and the first and last seed, and perhaps "unaccepted".
 */
final class MakeSalvages extends LostShardScenario {
  /** Thirteen such bodies make a page of the copy. */
  private static final String PADDING = "x".repeat(20_000);

  private static final int UNTIL_RETIRED_MILLIS = 420_000;

  private final RandomGenerator random;
  private final List<String> queues = new ArrayList<>();
  private final List<String> live = new ArrayList<>();
  private int copies;

  private MakeSalvages(long seed) {
    startCluster(seed);
    random = cluster.simulation.random();
    queues.add(lost);
  }

  public static void main(String[] arguments) throws Exception {
    for (long seed = Long.parseLong(arguments[2]); seed <= Long.parseLong(arguments[3]); seed++) {
      var maker = new MakeSalvages(seed);
      switch (arguments[1]) {
        case "undone-copy" -> maker.undoneCopies(1);
        case "undone-copies" -> maker.undoneCopies(3);
        case "missed-copy" -> maker.missedCopy(seed % 2 == 0);
        case "missed-moves" -> maker.missedMoves(seed % 2 == 0);
        case "undone-drop" -> maker.undoneDrop();
        case "purged-copy" -> maker.purgedCopy();
        case "loss-amid-copy" -> maker.lossAmidCopy();
        case "moves-under-way" -> maker.movesUnderWay(seed % 2 == 0);
        case "undone-moves" -> maker.undoneMoves(seed % 2 == 0, seed % 4 < 2);
        case "one-group" -> maker.oneGroup(seed % 2 == 0);
        default -> throw new IllegalArgumentException(arguments[1]);
      }
      // Or else the kill takes the last acceptance, and leaves only its row in the catalog.
      if (arguments.length == 4) maker.cluster.simulation.runFor(3);
      var name = arguments[1] + "-" + seed + (arguments.length == 4 ? "" : "-" + arguments[4]);
      maker.save(Path.of(arguments[0], name + ".gz"));
    }
  }

  /** Node 1's stream misses each copy from some point on, and its state store misses nothing. */
  private void undoneCopies(int count) {
    fill(80, PADDING);
    deleteSome();
    long subject = subject();
    acceptLoss();
    for (int loss = 0; loss < count; loss++) {
      letNodeOneMissTheCopy();
      cluster.start(1, 2, 3);
      if (random.nextBoolean()) followCopy(subject, random.nextInt(30));
      awaitSalvage();
      subject = subject();
      deleteSome();
      if (random.nextInt(3) == 0) cluster.simulation.runFor(UNTIL_RETIRED_MILLIS);
      loseAgain();
    }
    copyAbout(random.nextInt(live.size() / 2));
  }

  /** The salvage has ended without node 1, and nobody has accepted the loss of the other two. */
  private void missedCopy(boolean inBothStores) {
    fill(80, PADDING);
    deleteSome();
    long subject = subject();
    acceptLoss();
    letNodeOneMissTheCopy();
    cluster.start(1, 2, 3);
    if (random.nextBoolean()) followCopy(subject, random.nextInt(30));
    if (inBothStores) cluster.starve(1, Groups.state(SHARD));
    awaitSalvage();
    if (!inBothStores) deleteSome(1);
    if (random.nextInt(3) == 0) cluster.simulation.runFor(UNTIL_RETIRED_MILLIS);
    loseUnaccepted();
  }

  private void missedMoves(boolean areRetired) {
    moveWithoutNodeOnesStream(areRetired, true);
    loseUnaccepted();
  }

  private void loseUnaccepted() {
    cluster.kill(4, 5);
    cluster.feedAll();
    loseBothDisks();
  }

  /** The loss comes as soon as the old subject is dropped, while a sweeper would still find it. */
  private void undoneDrop() {
    fill(30, "");
    long subject = subject();
    acceptLoss();
    letNodeOneMissTheCopy();
    cluster.start(1, 2, 3);
    cluster.simulation.runUntil(() -> cluster.node(1).shards().size() == 2);
    var state = cluster.node(1).shards().getLast().state();
    cluster.simulation.runUntil(() -> state.floor(subject << 1).key() == 30);
    long revision = state.get(subject << 1 | 1, 1).revision();
    cluster.simulation.runUntil(() -> state.get(subject << 1 | 1, 1).revision() > revision);
    loseAgain();
  }

  private void purgedCopy() {
    fill(30, "");
    acceptLoss();
    salvageWithoutNodeOnesStream();
    call(lost, new Call.Purge(new DedupKey(1, 2, 0)));
    live.clear();
    cluster.simulation.runFor(1_000);
    loseAgain();
  }

  private void lossAmidCopy() {
    fill(80, PADDING);
    deleteSome();
    long subject = subject();
    acceptLoss();
    letNodeOneMissTheCopy();
    if (random.nextBoolean()) cluster.starve(1, Groups.state(SHARD));
    List.of(4, 5).forEach(node -> cluster.disk(node).setLatency(20_000, 20_000));
    cluster.start(1, 2, 3);
    long end = random.nextInt(20, 81);
    cluster.simulation.runUntil(() -> stream(4).releasedThrough(subject) >= end);
    cluster.simulation.runFor(random.nextInt(300));
    loseAgain();
    copyAbout(random.nextInt(2) * 13);
  }

  /** The survivor has every entry. A redrive and dead letters cross between the two shards. */
  private void movesUnderWay(boolean redrivesOut) {
    queues.add(healthy);
    fill(300, "");
    live.addAll(send(healthy, 300));
    String failing = redrivesOut ? healthy : lost;
    String dead = redrivesOut ? lost : healthy;
    link(failing, dead);
    loseFirstDisk();
    startRedrive(dead, failing, redrivesOut ? 500 : 100);
    for (int i = random.nextInt(5, 20); i > 0; i--) {
      var _ = cluster.call(2, queue(failing), failingReceive());
      cluster.simulation.runFor(random.nextInt(1, 30));
    }
    var _ = cluster.call(2, queue(failing), failingReceive());
    cluster.simulation.runFor(random.nextInt(4));
    // The targets' shard stalls, so that moves are still under way at the end.
    cluster.kill(4);
    cluster.starve(2, Groups.state(0));
    cluster.starve(3, Groups.state(0));
    cluster.starve(2, Groups.stream(0));
    cluster.starve(3, Groups.stream(0));
    acceptLoss();
  }

  private void undoneMoves(boolean areRetired, boolean ofCopies) {
    moveWithoutNodeOnesStream(areRetired, ofCopies);
    loseAgain();
  }

  /** Node 1's state store has moves as finished, and its stream lacks their arrivals. */
  private void moveWithoutNodeOnesStream(boolean areRetired, boolean ofCopies) {
    var target = neighbour();
    queues.add(target);
    fill(40, "");
    if (ofCopies) {
      acceptLoss();
      salvageWithoutNodeOnesStream();
      awaitSalvage(target);
    } else {
      cluster.network.isolate(1);
      cluster.simulation.runFor(3_000);
      cluster.starve(1, Groups.stream(SHARD));
      cluster.network.heal();
      cluster.simulation.runFor(1_000);
    }
    if (!areRetired) deleteSome(0);
    link(lost, target);
    failAll(lost);
    awaitVisible(target, live.size());
    cluster.simulation.runFor(areRetired ? UNTIL_RETIRED_MILLIS : 1_000);
  }

  /** Node 4 has got one of the two groups back when node 5 loses its disk. */
  private void oneGroup(boolean losesStream) {
    fill(80, PADDING);
    deleteSome();
    cluster.wipe(4);
    cluster.starve(4, losesStream ? Groups.stream(SHARD) : Groups.state(SHARD));
    cluster.start(4);
    cluster.simulation.runFor(10_000);
    cluster.wipe(5);
    cluster.start(5);
    cluster.simulation.runFor(5_000);
    cluster.feedAll();
    cluster.on(2, node -> node.admin().acceptLoss(SHARD, Set.of()));
    copyAbout(13);
  }

  private void copyAbout(int messages) {
    stream(1)
        .listen(
            new Stream.Listener() {
              @Override
              public void appended(long to, long sequence, long millis, long tag, int bytes) {
                copies++;
              }

              @Override
              public void reloaded() {}
            });
    long endMillis = cluster.simulation.nowMillis() + 20_000;
    cluster.simulation.runUntil(
        () -> copies >= messages || cluster.simulation.nowMillis() > endMillis);
  }

  private void followCopy(long subject, int messages) {
    cluster.feedAll();
    long end = Math.min(stream(4).releasedThrough(subject) + messages, stream(4).last(subject));
    cluster.simulation.runUntil(() -> stream(4).releasedThrough(subject) >= end);
    cluster.starve(1, Groups.stream(SHARD));
  }

  private void salvageWithoutNodeOnesStream() {
    letNodeOneMissTheCopy();
    cluster.start(1, 2, 3);
    awaitSalvage();
  }

  private void loseAgain() {
    cluster.kill(4, 5);
    cluster.feedAll();
    List.of(4, 5).forEach(node -> cluster.disk(node).setLatency(30, 300));
    acceptLoss();
  }

  private void fill(int count, String padding) {
    live.addAll(send(lost, count, 0, padding));
    cluster.simulation.runFor(500);
  }

  private void deleteSome() {
    deleteSome(6_000);
  }

  private void deleteSome(int hiddenSeconds) {
    do {
      var receive = new Call.Receive(10, hiddenSeconds, 0, random.nextLong() | 1, false);
      for (var held : call(lost, receive).messages()) {
        if (random.nextInt(4) > 0) continue;
        call(lost, new Call.Delete(List.of(new Receipt(held.sequence(), held.claim()))));
        live.remove(held.payload().asUtf8());
      }
    } while (hiddenSeconds > 0 && call(lost, new Call.Count()).visible() > 0);
    cluster.simulation.runFor(1_000);
  }

  private String neighbour() {
    for (int i = 0; ; i++) {
      var queue = cluster.create(1, "neighbour-" + i);
      if (queue.parts().getFirst().shard() == SHARD) return queue.name();
    }
  }

  private long subject() {
    return queue(lost).parts().getFirst().subject();
  }

  private ReplicatedStream stream(int node) {
    return cluster.node(node).shards().getLast().stream();
  }

  /** The time, the queues, their live messages, and the disks as {@code SimDisk.Image} reads. */
  private void save(Path path) throws Exception {
    cluster.kill(1, 2, 3, 4, 5);
    try (var file = new GZIPOutputStream(Files.newOutputStream(path))) {
      file.write(((Encodable) this::encode).toBytes().toArray());
    }
  }

  @SuppressWarnings("unchecked")
  private void encode(Encoder out) {
    out.number(cluster.simulation.nowMillis());
    out.text(String.join(",", queues)).text(String.join(",", live).replace(PADDING, ""));
    for (int node = 1; node <= 5; node++) {
      var image = cluster.disk(node).image();
      var files = (Map<String, Object>) field(field(image, "directory"), "files");
      files.remove("ballast");
      out.number(files.size());
      files.forEach((name, file) ->
          out.text(name)
              .number((long) field(file, "inode"))
              .number((int) field(file, "size"))
              .bytes(Bytes.wrap((byte[]) field(file, "data"))));
      var pages = field(image, "pages");
      out.bool(pages != null);
      if (pages == null) continue;
      var flushed = (Map<Bytes, Bytes>) field(pages, "flushed");
      out.number(flushed.size());
      flushed.forEach((key, value) -> out.bytes(key).bytes(value));
    }
  }

  private static Object field(Object owner, String name) {
    try {
      var field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
