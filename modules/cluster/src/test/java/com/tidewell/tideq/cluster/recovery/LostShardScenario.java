package com.tidewell.tideq.cluster.recovery;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.api.topic.Addressee;
import com.tidewell.tideq.api.topic.Publication;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Five nodes with a queue on each of two shards. Shard 1, on nodes 1, 4 and 5, loses two disks. */
abstract class LostShardScenario {
  static final int SHARD = 1;

  TestCluster cluster;
  String healthy;
  String lost;
  private long lastTask;

  LostShardScenario() {
    startCluster(71);
  }

  final void startCluster(long seed) {
    use(new TestCluster(seed, 5, 2));
  }

  final void use(TestCluster started) {
    cluster = started;
    var queues = cluster.queueOnEachShard(1);
    healthy = queues.getFirst().name();
    lost = queues.get(SHARD).name();
  }

  final String queueOn(int shard, String prefix, QueueSettings settings) {
    return queueOn(shard, ACCOUNT, prefix, settings).name();
  }

  final Queue queueOn(int shard, long account, String prefix, QueueSettings settings) {
    for (int i = 0; ; i++) {
      var name = prefix + "-" + i;
      var queue = cluster.on(2, node -> node.directory().create(account, name, settings));
      if (TestCluster.shardOf(queue) == shard) return queue;
    }
  }

  final Queue queue(String name) {
    return cluster.lookUp(2, name);
  }

  final <R extends Reply> R call(String name, Call<R> call) {
    return cluster.finish(cluster.call(2, queue(name), call));
  }

  final List<String> send(String name, int count, int delaySeconds, String padding) {
    var bodies = IntStream.range(0, count).mapToObj(i -> name + " " + i + padding).toList();
    for (int from = 0; from < count; from += 10) {
      call(
          name,
          new Call.Send(
              bodies.subList(from, Math.min(count, from + 10)).stream()
                  .map(body ->
                      new Call.Outgoing(firstAttemptsKey(), delaySeconds, 0, Bytes.utf8(body)))
                  .toList()));
    }
    return bodies;
  }

  final List<String> send(String name, int count) {
    return send(name, count, 0, "");
  }

  final void link(String source, String dead) {
    var rule = new Rules.DeadLetter(queue(dead).parts().getFirst(), 1);
    cluster.on(
        1, node -> node.directory().update(ACCOUNT, source, old -> old.withDeadLetter(dead, rule)));
    cluster.simulation.runFor(500);
  }

  /** A message's first receive fails at once, and its second makes a dead letter of it. */
  final Call.Receive failingReceive() {
    return new Call.Receive(10, 0, 0, cluster.simulation.random().nextLong() | 1, false);
  }

  final void failAll(String name) {
    while (call(name, new Call.Count()).visible() > 0) call(name, failingReceive());
  }

  final void startRedrive(String name, @Nullable String destination, int perSecond) {
    var part = destination == null ? null : queue(destination).parts().getFirst();
    call(name, new Call.StartTask(++lastTask, part, perSecond));
  }

  /** Moves all of the source's messages, and returns once the target shows that many. */
  final void move(String source, String target, boolean isRedrive, int count) {
    if (isRedrive) {
      startRedrive(source, target, 0);
    } else {
      link(source, target);
      failAll(source);
    }
    awaitVisible(target, count);
    cluster.simulation.runFor(300);
  }

  final List<String> drain(String name) {
    awaitRecovery(name);
    return cluster.drain(2, queue(name));
  }

  final void awaitVisible(String name, int count) {
    cluster.eventually(60_000, () -> call(name, new Call.Count()).visible() == count);
  }

  /** Nothing commits without node 1 from here on, so it will have every entry. */
  final void loseFirstDisk() {
    cluster.wipe(5);
    cluster.simulation.runFor(2_000);
  }

  final void loseBothDisks() {
    cluster.wipe(4);
    cluster.wipe(5);
    cluster.start(4, 5);
    cluster.simulation.runFor(5_000);
  }

  final void acceptLoss() {
    loseBothDisks();
    cluster.on(2, node -> node.admin().acceptLoss(SHARD, Set.of()));
  }

  /** Node 1 hears no more of those groups, and leads neither. */
  final void starveNodeOne(int... groups) {
    cluster.simulation.runFor(2_000);
    cluster.network.isolate(1);
    cluster.simulation.runFor(3_000);
    for (int group : groups) cluster.starve(1, group);
    cluster.network.heal();
    cluster.simulation.runFor(2_000);
  }

  /** Node 1 is left as far behind as it is. */
  final void loseTheOthersAndRecover() {
    cluster.kill(4, 5);
    cluster.feedAll();
    acceptLoss();
    awaitRecovery();
    cluster.eventually(120_000, () -> isRebuilt(4) && isRebuilt(5));
  }

  final List<Message> receive(String name, int max, int hiddenSeconds) {
    long attempt = cluster.simulation.random().nextLong() | 1;
    return call(name, new Call.Receive(max, hiddenSeconds, 0, attempt, false)).messages();
  }

  final Reply.Verdict delete(String name, Message held) {
    var receipt = new Receipt(held.sequence(), held.claim());
    return call(name, new Call.Delete(List.of(receipt))).verdicts().getFirst();
  }

  final void purge(String name) {
    var random = cluster.simulation.random();
    call(name, new Call.Purge(new DedupKey(random.nextLong(), random.nextLong(), 0)));
  }

  final boolean isRebuilt(int node) {
    var shard = cluster.node(node).shards().getLast();
    return Stream.of(shard.stream().replica().status(), shard.state().replica().status())
        .allMatch(status ->
            !status.suspect()
                && status.members().stream().filter(member -> member.voter()).count() == 3);
  }

  final void awaitRecovery() {
    awaitRecovery(lost);
  }

  final void awaitRecovery(String name) {
    cluster.eventually(
        120_000,
        () -> {
          var lookUp = cluster.begin(2, node -> node.directory().queue(ACCOUNT, name));
          return succeeds(lookUp) && succeeds(cluster.call(2, lookUp.join(), new Call.Count()));
        });
  }

  final boolean succeeds(CompletableFuture<?> call) {
    return cluster.finish(call.handle((_, refusal) -> refusal == null));
  }

  /** What a topic is sent for one copy to each of those queues. */
  final Call.Send publish(String body, String... to) {
    return publish(body, 0, to);
  }

  final Call.Send publish(String body, int delaySeconds, String... to) {
    return publish(body, delaySeconds, Stream.of(to).map(this::queue).toList());
  }

  final Call.Send publish(String body, int delaySeconds, List<Queue> to) {
    var addressees =
        to.stream()
            .map(each -> new Addressee(each.parts().getFirst(), each.account(), delaySeconds, true))
            .sorted(Addressee.ORDER)
            .toList();
    return publishTo(addressees, body);
  }

  final Call.Send publishTo(List<Addressee> addressees, String body) {
    var out = new Encoder(64);
    var key = cluster.sendOf(body).messages().getFirst().key();
    Publication.begin(out, 0, key.high() ^ key.low(), addressees);
    var payload = out.raw(Bytes.utf8(body)).toBytes();
    return new Call.Send(List.of(new Call.Outgoing(key, Publication.tagFor(addressees), payload)));
  }

  /** The same message, under a key that no earlier request can have had. */
  final Call.Send asFirstAttempt(Call.Send send) {
    var message = send.messages().getFirst();
    return new Call.Send(
        List.of(new Call.Outgoing(firstAttemptsKey(), message.tag(), message.payload())));
  }

  private DedupKey firstAttemptsKey() {
    long attempt = AttemptTag.first(cluster.node(2).backend(0).loop().wallMillis() / 1000 + 1);
    var random = cluster.simulation.random();
    return new DedupKey(random.nextLong(), random.nextLong(), attempt);
  }
}
