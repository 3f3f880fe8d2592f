package com.tidewell.tideq.harness.scenario;

import com.tidewell.tideq.client.Invocation;
import com.tidewell.tideq.client.Outcome;
import com.tidewell.tideq.harness.load.Attempt;
import com.tidewell.tideq.harness.load.Caller;
import com.tidewell.tideq.harness.load.Recording;
import com.tidewell.tideq.harness.load.Sdk;
import com.tidewell.tideq.harness.load.TestQueue;
import com.tidewell.tideq.harness.rig.NodeProcess;
import com.tidewell.tideq.harness.scenario.RetryStories.Story;
import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** Attempts that their clients have given up. Once a retry is answered, they must do nothing. */
final class LateAttempts {
  private static final int CLIENT_TIMEOUT_SECONDS = 2;

  /** What befalls a first attempt. */
  private enum Mishap {
    ANSWER_LOST,
    HELD_IN_NETWORK,
    HELD_IN_PAUSED_NODE,
    HELD_IN_CUT_OFF_NODE
  }

  private record Plot(String name, Story story, Caller firstRoute, Caller caller, boolean closes) {}

  private record Begun(Plot plot, Invocation invocation, Attempt first) {}

  private final Run run;
  private final Recording recording;
  private final NodeProcess victim;
  private final Mishap mishap;

  private LateAttempts(Run run, NodeProcess victim, Mishap mishap) {
    this.run = run;
    this.victim = victim;
    this.mishap = mishap;
    recording = run.recording();
  }

  /** Every kind of client plays each of its stories under each mishap. */
  static void everyCall(Run run) throws IOException {
    run.start(run.spec(3, 2));
    for (int round = 0; round < run.size(1, 6); round++) {
      for (Mishap mishap : Mishap.values()) {
        new LateAttempts(run, run.cluster().node(run.random().nextInt(3) + 1), mishap).play();
      }
    }
  }

  /** Recorded traffic whose clients give up on attempts, while nodes are paused and cut off. */
  static void impatientClients(Run run) throws IOException {
    Recording recording = run.start(run.spec(3, 2));
    List<TestQueue> queues = new ArrayList<>(recording.queues().create("purged-", 2));
    queues.add(recording.queues().create("purged.fifo"));
    List<TestQueue> purged = List.copyOf(queues);
    queues.add(recording.queues().create("plain"));
    queues.add(recording.queues().create("ordered.fifo"));
    var impatience = recording.beImpatient();
    recording.startUnrulyTraffic(run.size(100, 500), queues);
    recording.traffic().start(2, purged, recording.client()::purge);
    for (int round = 0; round < run.size(1, 10); round++) {
      for (Mishap mishap : List.of(Mishap.HELD_IN_PAUSED_NODE, Mishap.HELD_IN_CUT_OFF_NODE)) {
        Wait.seconds(5);
        var fault = new LateAttempts(run, run.leader(), mishap);
        fault.strike();
        Wait.seconds(3);
        fault.mend();
      }
    }
    impatience.end();
  }

  private void play() throws IOException {
    List<Plot> plots = prepare();
    List<Begun> calls = plots.stream().map(LateAttempts::sign).toList();
    run.report().say("%s at node %d: %d calls", mishap, victim.id(), calls.size());
    if (mishap != Mishap.HELD_IN_NETWORK) {
      calls.forEach(call -> call.first().dial());
      strike();
      calls.forEach(call -> call.first().deliver());
    }
    Wait.seconds(CLIENT_TIMEOUT_SECONDS);
    forEach(calls, this::retry);
    mend();
    forEach(calls, this::awaitFirst);
    recording.admin().awaitHealth();
    // An attempt whose socket was closed has no answer to wait for.
    Wait.seconds(1);
    forEach(plots, this::judge);
  }

  private List<Plot> prepare() {
    List<Plot> plots = new CopyOnWriteArrayList<>();
    List<Runnable> preparations = new ArrayList<>();
    for (Sdk sdk : Sdk.values()) {
      for (boolean closes : List.of(false, true)) {
        var tenant = recording.admin().createTenant();
        Caller firstRoute = recording.caller(tenant, sdk, victim.id());
        Caller caller = recording.caller(tenant, sdk, run.cluster().after(victim).id());
        RetryStories.promisedTo(sdk)
            .forEach((name, story) ->
                preparations.add(() -> {
                  Story prepared = story.apply(new RetryStories(firstRoute, caller, name));
                  plots.add(new Plot(name, prepared, firstRoute, caller, closes));
                }));
      }
    }
    forEach(preparations, Runnable::run);
    return plots;
  }

  private static Begun sign(Plot plot) {
    var invocation = Invocation.first();
    Story story = plot.story();
    return new Begun(
        plot, invocation, plot.firstRoute().sign(story.action(), story.request(), invocation));
  }

  private void strike() throws IOException {
    switch (mishap) {
      case HELD_IN_PAUSED_NODE -> victim.pause();
      case HELD_IN_CUT_OFF_NODE -> run.cluster().network().isolate(victim.id());
      case ANSWER_LOST, HELD_IN_NETWORK -> {}
    }
  }

  private void mend() throws IOException {
    switch (mishap) {
      case HELD_IN_PAUSED_NODE -> victim.resume();
      case HELD_IN_CUT_OFF_NODE -> run.cluster().network().mend();
      case ANSWER_LOST, HELD_IN_NETWORK -> {}
    }
  }

  private void retry(Begun call) {
    Story story = call.plot().story();
    if (call.plot().closes() && mishap != Mishap.HELD_IN_NETWORK) {
      call.first().close();
    }
    Invocation second = call.invocation().next();
    Caller caller = call.plot().caller();
    story
        .next()
        .accept(caller.insist(story.action(), story.request(), second, RetryStories.ALREADY_DONE));
  }

  private void awaitFirst(Begun call) {
    if (mishap == Mishap.HELD_IN_NETWORK) {
      call.first().deliver();
    }
    if (call.plot().closes()) {
      call.first().close();
    } else if (call.first().outcome() instanceof Outcome.Answered answer) {
      run.report().expect(answer.status() != 500, describe(call.plot()) + " got " + answer);
    }
  }

  private void judge(Plot plot) {
    Object seen = plot.story().look().get();
    Object expected = plot.story().expected();
    run.report()
        .expect(
            seen.equals(expected), "%s left %s, not %s".formatted(describe(plot), seen, expected));
  }

  private String describe(Plot plot) {
    return "%s (%s, %s%s)"
        .formatted(plot.name(), plot.caller().sdk(), mishap, plot.closes() ? "" : ", close lost");
  }

  private <T> void forEach(List<T> all, Consumer<T> step) {
    recording.traffic().repeat(all.size(), all.size(), i -> step.accept(all.get((int) i)));
  }
}
