package com.tidewell.tideq.simulator.clients;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Verify;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.RejectedException;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.api.SavedQueue;
import com.tidewell.tideq.backup.archive.Archive;
import com.tidewell.tideq.backup.restore.QueueReader;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.simkit.KnownBug;
import com.tidewell.tideq.simulator.checks.BackupWatch;
import com.tidewell.tideq.simulator.checks.CopyAudit;
import com.tidewell.tideq.simulator.world.Machine;
import com.tidewell.tideq.simulator.world.Shape;
import com.tidewell.tideq.simulator.world.SimStore;
import com.tidewell.tideq.simulator.world.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * A worker hands one job to and fro between two queues, whose shards share no node. It calls each
 * at its leader, so that no frame between them tells of a cut.
 */
class RelayedJobTest {
  private static final int CUTS = 40;

  private record Stop(String queue, Part part) {
    int shard() {
      return part.shard();
    }
  }

  private final World world =
      LongStream.iterate(Shape.FIRST_DIVIDED_SEED + SimStore.FIRST_SEED, seed -> seed + 1)
          .mapToObj(seed -> new World(seed, null))
          .filter(each -> each.shape.nodes() == 6)
          .findFirst()
          .orElseThrow();

  @Test
  void aCutThatHasAJobsDeleteHasTheSendThatCameBeforeIt() throws IOException {
    relay(CUTS, this::handOn);
  }

  /** It ends at the first cut that lacks the job, which about one in forty does. */
  @Test
  @KnownBug("A cut can have a purge, and lack the send just before it")
  void aCutThatHasAJobsPurgeHasTheSendThatCameBeforeIt() throws IOException {
    relay(
        2_000,
        (from, to) -> {
          var _ = call(to, Letter.plain(1, world.dice).alone());
          var _ = call(from, new Call.Purge(Letter.newDedupKey(world.dice)));
          world.simulation.runFor(5);
        });
  }

  @Test
  @KnownBug("`--before-purge` omits messages that were on their way to a dead-letter queue")
  void aJobWhoseMoveAPurgeHasEndedIsRestored() throws IOException {
    var stops = found();
    var source = stops.getFirst();
    var target = stops.getLast();
    var archive = backUp();
    var policy = new Rules.DeadLetter(target.part, 1);
    var updated =
        world.simulation.<Answer<Queue>>await(done ->
            new Wire(world)
                .ask(
                    backend ->
                        backend
                            .directory()
                            .update(
                                Wire.ACCOUNT,
                                source.queue,
                                old -> old.withDeadLetter(target.queue, policy)),
                    done));
    Verify.verify(updated.ok());
    var down = new CopyAudit(world).voters(target.shard());
    down.forEach(Machine::kill);
    world.simulation.runFor(3_000);

    var _ = call(source, new Call.Receive(1, 0, 0, 1, false));
    var _ = call(source, Letter.plain(2, world.dice).alone());
    var _ = call(source, new Call.Receive(10, 600, 0, 3, false));
    world.simulation.runFor(3_000);
    var _ = call(source, new Call.Purge(Letter.newDedupKey(world.dice)));
    down.forEach(Machine::start);
    for (int i = 0; archive.cut(archive.cuts().getLast()).listedMillis() < 0; i++) {
      Verify.verify(i < 1_000, "a cut lists the purge");
      world.simulation.runFor(100);
    }
    int restored = count(archive, source, /* isBeforePurge= */ true);
    world.simulation.runFor(20_000);

    assertThat(restored + count(archive, target, false))
        .as("the dead letter, and the job that was still in its queue")
        .isEqualTo(2);
  }

  @Test
  void aJobThatWasDeletedJustBeforeAPurgeIsNotAmongWhatThatTook() throws IOException {
    var stop = found().getFirst();
    var archive = backUp();
    int answered = 0;
    for (int cuts = 0; cuts < CUTS; cuts++) {
      long newest = archive.cuts().getLast();
      while (archive.cutsAfter(newest).isEmpty()) {
        var job =
            call(stop, new Call.Receive(1, 600, 5_000, world.dice.random().nextLong() | 1, false))
                .messages()
                .getFirst();
        var _ = call(stop, again(job));
        var _ = call(stop, new Call.Delete(List.of(new Receipt(job.sequence(), job.claim()))));
        var _ = call(stop, new Call.Purge(Letter.newDedupKey(world.dice)));
        var _ = call(stop, again(job));
        world.simulation.runFor(5);
      }
      try {
        assertThat(count(archive, stop, /* isBeforePurge= */ true)).as("cut %d", cuts).isOne();
        answered++;
      } catch (RejectedException _) {
        // No cut lists a purge yet, or there were too many to note.
      }
    }
    assertThat(answered).isGreaterThan(CUTS / 4);
  }

  /** The first has a job. */
  private List<Stop> found() {
    world.found();
    world.demand("the cluster is sound", 60_000, world::isSound);
    var stops = queuesApart();
    var _ = call(stops.getFirst(), Letter.plain(1, world.dice).alone());
    return stops;
  }

  private Archive backUp() throws IOException {
    var store = requireNonNull(world.store);
    var backup = new BackupWatch(world, store);
    backup.start();
    store.behave(0, 20);
    world.simulation.runFor(10_000);
    return Archive.allIn(store, SimStore.ENVELOPE).getLast();
  }

  private void relay(int mostCuts, BiConsumer<Stop, Stop> handOn) throws IOException {
    var stops = found();
    var archive = backUp();

    for (int cuts = 0; cuts < mostCuts; cuts++) {
      long newest = archive.cuts().getLast();
      long endMillis = world.simulation.nowMillis() + 60_000;
      while (archive.cutsAfter(newest).isEmpty()) {
        Verify.verify(world.simulation.nowMillis() < endMillis, "cuts go on");
        handOn.accept(stops.getFirst(), stops.getLast());
        handOn.accept(stops.getLast(), stops.getFirst());
      }
      assertThat(count(archive, stops.getFirst(), false) + count(archive, stops.getLast(), false))
          .as("the job, in cut %d", cuts)
          .isPositive();
    }
  }

  private List<Stop> queuesApart() {
    var tenant = new Tenant(new Client(world, world.dice, new Wire(world), new History(world)));
    var audit = new CopyAudit(world);
    var made = new ArrayList<Stop>();
    while (true) {
      String name = "jobs-" + made.size();
      var next = new Stop(name, tenant.create(name, Tenant.rules(false, null)));
      for (var other : made) {
        if (Collections.disjoint(audit.voters(other.shard()), audit.voters(next.shard())))
          return List.of(other, next);
      }
      made.add(next);
    }
  }

  private void handOn(Stop from, Stop to) {
    long attempt = world.dice.random().nextLong() | 1;
    var job = call(from, new Call.Receive(1, 600, 5_000, attempt, false)).messages().getFirst();
    var _ = call(to, again(job));
    var _ = call(from, new Call.Delete(List.of(new Receipt(job.sequence(), job.claim()))));
    world.simulation.runFor(5);
  }

  private Call.Send again(Message job) {
    return new Call.Send(
        List.of(new Call.Outgoing(Letter.newDedupKey(world.dice), 0, 0, job.payload())));
  }

  private <R extends Reply> R call(Stop stop, Call<R> call) {
    world.demand("a leader", 10_000, () -> world.leader(Groups.state(stop.shard())).isPresent());
    var backend = world.leader(Groups.state(stop.shard())).orElseThrow().boot().node().backend(0);
    return world.simulation.await(done ->
        backend
            .loop()
            .execute(() -> {
              var _ =
                  backend
                      .directory()
                      .queue(Wire.ACCOUNT, stop.queue)
                      .thenCompose(
                          route -> backend.queues().call(route, route.parts().getFirst(), call))
                      .thenAccept(done);
            }));
  }

  private static int count(Archive archive, Stop stop, boolean isBeforePurge) throws IOException {
    var queue = new SavedQueue("", Wire.ACCOUNT, stop.queue, isBeforePurge, Long.MAX_VALUE);
    var reader = new QueueReader(archive, queue, List::of, 1 << 16);
    int count = 0;
    for (var token = SavedQueue.firstToken(-1); token.length() > 0; ) {
      var page = reader.read(token);
      count += page.payloads().size();
      token = page.next();
    }
    return count;
  }
}
