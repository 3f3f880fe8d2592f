package com.tidewell.tideq.cluster.recovery;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.topic.Addressee;
import com.tidewell.tideq.api.topic.Publication;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;

/**
 * Makes the files beside it, which {@code OldDisks} reads. It is no part of this build: compile and
 * run it with the classes and test classes of 641eee0c, the last that wrote the forms of version 6.
 *
 * <p>Its argument is a directory.
 */
final class MakeOldDisks extends LostShardScenario {
  private static final int UNTIL_RETIRED_MILLIS = 480_000;
  private static final QueueSettings FIFO =
      QueueSettings.plain(new Rules(true, 345_600, 120_000, null), 30, 1 << 20);

  private static Path directory;

  private final Map<String, Object> notes = new TreeMap<>();
  private String source;
  private String target;

  public static void main(String[] arguments) throws Exception {
    directory = Path.of(arguments[0]);
    for (int[] way : new int[][] {{0, 0}, {0, 1}, {1, 0}}) {
      for (int later : List.of(1_000, UNTIL_RETIRED_MILLIS)) {
        var name = "arrivals-lost-%d-%d-%d".formatted(way[0], way[1], later);
        undone(name, way[0], way[1], SETTINGS, maker -> maker.arrivalsLost(later));
      }
    }
    undone("bodies-freed", 0, 1, SETTINGS, maker -> maker.missedBy(Groups.stream(1)));
    undone("moves-lost", 0, 1, SETTINGS, m -> m.missedBy(Groups.stream(0), Groups.state(0)));
    undone("arrived-or-deleted", 0, 1, SETTINGS, MakeOldDisks::arrivedOrDeleted);
    undone("all-arrived", 0, 1, SETTINGS, MakeOldDisks::allArrived);
    undone("later-purged", 0, 0, SETTINGS, MakeOldDisks::laterPurged);
    undone("earlier-purged-0", 0, 0, SETTINGS, maker -> maker.earlierPurged(10));
    undone("earlier-purged-1", 0, 1, SETTINGS, maker -> maker.earlierPurged(10));
    undone("earlier-purged-many", 0, 0, SETTINGS, maker -> maker.earlierPurged(600));
    undone("older-and-recent", 0, 0, SETTINGS, MakeOldDisks::olderAndRecent);
    undone("behind-a-lease", 0, 0, SETTINGS, MakeOldDisks::behindALease);
    for (int count : List.of(1, 10, 30, 40, 100))
      undone("fifo-" + count, 0, 0, FIFO, maker -> maker.aheadOfAFifoLease(count));
    for (int seed = 1; seed <= 6; seed++) new MakeOldDisks().amidARedrive(seed);
    new MakeOldDisks().queuesWithoutIds();
    new MakeOldDisks().orphanWithoutId();
    new MakeOldDisks().waitingPublish();
    new MakeOldDisks().movesToADeadShard();
    new MakeOldDisks().copyMovedOn();
    new MakeOldDisks().pendingChange();
  }

  /** Node 1 misses moves, and then the other two lose their disks. */
  private static void undone(
      String name, int from, int to, QueueSettings settings, Consumer<MakeOldDisks> story)
      throws Exception {
    var maker = new MakeOldDisks();
    maker.cluster = TestCluster.unfinalized(71, 3, 2);
    maker.notes.put("source", maker.source = maker.queueOn(from, "source", settings));
    maker.notes.put("target", maker.target = maker.queueOn(to, "target", settings));
    story.accept(maker);
    maker.cluster.simulation.runFor(1_000);
    maker.cluster.wipe(2);
    maker.cluster.wipe(3);
    maker.save(name, 3, 2);
  }

  private void arrivalsLost(int laterMillis) {
    send(source, 600);
    noteSerials();
    starveStreams();
    redrive(600);
    cluster.simulation.runFor(laterMillis);
  }

  private void missedBy(int... groups) {
    send(source, 20);
    starveNodeOne(groups);
    redrive(20);
    cluster.simulation.runFor(10_000);
  }

  private void arrivedOrDeleted() {
    send(source, 5, 0, " arrives");
    redrive(5);
    send(source, 20);
    starveStreams();
    receive(source, 10, 30).forEach(held -> delete(source, held));
    redrive(15);
  }

  private void allArrived() {
    send(source, 20);
    starveNodeOne(Groups.stream(0));
    receive(source, 10, 30).forEach(held -> delete(source, held));
    redrive(10);
    cluster.simulation.runFor(UNTIL_RETIRED_MILLIS);
  }

  private void laterPurged() {
    send(source, 10);
    send(source, 10, 900, " is cancelled");
    moveUnseenAndPurge(10);
  }

  private void earlierPurged(int count) {
    cluster.simulation.runFor(UNTIL_RETIRED_MILLIS);
    send(source, 10, 900, " is cancelled");
    send(source, count);
    moveUnseenAndPurge(count);
  }

  private void moveUnseenAndPurge(int count) {
    link(source, target);
    starveStreams();
    failAll(source);
    awaitVisible(target, count);
    purge(source);
  }

  private void olderAndRecent() {
    send(source, 10);
    send(source, 10, 400, " is later");
    noteSerials();
    link(source, target);
    starveStreams();
    failAll(source);
    cluster.simulation.runFor(UNTIL_RETIRED_MILLIS);
    failAll(source);
    awaitVisible(target, 20);
  }

  private void behindALease() {
    send(source, 20);
    noteHeld(receive(source, 1, 3_600).getFirst());
    link(source, target);
    starveStreams();
    failAll(source);
    cluster.simulation.runFor(UNTIL_RETIRED_MILLIS);
  }

  private void aheadOfAFifoLease(int count) {
    send(source, count + 1);
    link(source, target);
    starveStreams();
    int failed = 0;
    while (failed < count) failed += receive(source, Math.min(10, count - failed), 0).size();
    var held = receive(source, 1, 3_600);
    while (held.isEmpty()) held = receive(source, 1, 3_600);
    awaitVisible(target, count);
    noteHeld(held.getFirst());
  }

  /** The target has taken a batch of which its source has heard nothing. */
  private void amidARedrive(long seed) throws Exception {
    use(TestCluster.unfinalized(seed, 3, 2));
    notes.putAll(Map.of("source", healthy, "target", lost));
    send(healthy, 600);
    var part = queue(lost).parts().getFirst();
    call(healthy, new Call.StartRedrive(1, part, 100, 0, Redrive.Start.UNKNOWN));
    cluster.simulation.runFor(2_000);
    long before = call(lost, new Call.Count()).visible();
    var stream = cluster.node(cluster.leader(1)).shards().getLast().stream();
    cluster.simulation.runUntil(() -> stream.last(part.subject()) > before);
    save("amid-a-redrive-" + seed, 3, 2);
  }

  private void queuesWithoutIds() throws Exception {
    cluster = TestCluster.unfinalized(1, 6, 2);
    for (int i = 0; i < 700; i++) cluster.create(1, "old-" + i);
    cluster.send(1, cluster.lookUp(1, "old-0"), "order");
    save("queues-without-ids", 6, 2);
  }

  private void orphanWithoutId() throws Exception {
    cluster = TestCluster.unfinalized(1, 6, 2);
    var key = new TenantKey("key", Bytes.utf8("sealed"), ACCOUNT, Scope.ALL, 0, TenantKey.NEVER);
    cluster.on(1, node -> node.tenants().create(new Tenant("acme", ACCOUNT), key));
    var orphan = new LostCatalog(cluster).forgotten.getFirst();
    notes.putAll(Map.of("name", orphan.name(), "subject", orphan.parts().getFirst().subject()));
    save("orphan-without-id", 6, 2);
  }

  private void movesToADeadShard() throws Exception {
    use(TestCluster.unfinalized(1, 6, 2));
    send(healthy, 20);
    var part = queue(lost).parts().getFirst();
    link(healthy, lost);
    cluster.kill(4, 5, 6);
    failAll(healthy);
    send(healthy, 20);
    call(healthy, new Call.StartRedrive(1, part, 0, 0, Redrive.Start.UNKNOWN));
    cluster.simulation.runFor(500);
    save("moves-to-a-dead-shard", 6, 2);
  }

  /** On version 7, a publish waits for a queue whose shard is down. */
  private void waitingPublish() throws Exception {
    cluster = TestCluster.onVersion(7, 1, 6, 2);
    notes.put("target", target = queueOn(1, "target", SETTINGS));
    var topic = queueOn(0, Topics.entryName("events"), SETTINGS);
    var addressee =
        new Addressee(queue(target).parts().getFirst(), ACCOUNT, 0, true);
    var out = new Encoder(64);
    Publication.begin(out, 0, List.of(addressee));
    var key = cluster.sendOf("").messages().getFirst().key();
    long tag = Publication.tagFor(List.of(addressee));
    cluster.kill(4, 5, 6);
    var body = out.raw(Bytes.utf8("paid")).toBytes();
    call(topic, new Call.Send(List.of(new Call.Outgoing(key, tag, body))));
    save("waiting-publish", 6, 2);
  }

  /** On version 7, node 1 misses a topic's copy and its move. Then its shard's others are lost. */
  private void copyMovedOn() throws Exception {
    use(TestCluster.onVersion(7, 71, 5, 2));
    notes.putAll(Map.of("source", lost, "target", healthy));
    var topic = queueOn(0, Topics.entryName("events"), SETTINGS);
    starveNodeOne(Groups.stream(SHARD), Groups.state(SHARD));
    call(topic, publish("event", lost));
    awaitVisible(lost, 1);
    move(lost, healthy, false, 1);
    cluster.wipe(4);
    cluster.wipe(5);
    save("copy-moved-on", 5, 2);
  }

  /** On version 7, a queue is given a dead-letter queue while its own shard is down. */
  private void pendingChange() throws Exception {
    use(TestCluster.onVersion(7, 1, 6, 2));
    notes.putAll(Map.of("source", lost, "target", healthy));
    var rule = new Rules.DeadLetter(queue(healthy).parts().getFirst(), 1);
    cluster.kill(4, 5, 6);
    cluster.refusal(
        1, node -> node.directory().update(ACCOUNT, lost, old -> old.withDeadLetter(healthy, rule)));
    save("pending-change", 6, 2);
  }

  private void starveStreams() {
    starveNodeOne(Groups.stream(0), Groups.stream(1));
  }

  private void redrive(int countAfter) {
    startRedrive(source, target, 0);
    awaitVisible(target, countAfter);
  }

  private void noteSerials() {
    var listed = call(source, new Call.ListMessages(0, 1_000)).messages();
    notes.put(
        "serials",
        listed.stream().map(each -> "" + each.serial()).collect(Collectors.joining(",")));
  }

  private void noteHeld(Message held) {
    notes.putAll(Map.of("sequence", held.sequence(), "claim", held.claim()));
  }

  @SuppressWarnings("unchecked")
  private void save(String name, int nodes, int shards) throws Exception {
    var out = new Encoder(1 << 20).number(cluster.simulation.nowMillis()).number(shards);
    out.number(notes.size());
    notes.forEach((key, value) -> out.text(key).text(value.toString()));
    out.number(nodes);
    for (int node = 1; node <= nodes; node++) cluster.kill(node);
    for (int node = 1; node <= nodes; node++) {
      var image = cluster.disk(node).image();
      var files = (Map<String, Object>) field(field(image, "directory"), "files");
      files.remove("ballast");
      out.number(files.size());
      files.forEach((path, file) ->
          out.text(path)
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
    try (var file = new GZIPOutputStream(Files.newOutputStream(directory.resolve(name + ".gz")))) {
      file.write(out.toBytes().toArray());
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
