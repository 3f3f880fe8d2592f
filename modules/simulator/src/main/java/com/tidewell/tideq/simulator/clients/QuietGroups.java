package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.simulator.faults.MinorityFaults;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Sends messages behind another group's backlog, and sees that the next few receives take them. */
final class QuietGroups {
  private static final String QUEUE = "shared";
  private static final long NOISY = 1;
  private static final int NOISY_BATCHES = 110;
  private static final int BATCH = 10;
  private static final int RECEIVES = 3;

  private static final long LOOK_MILLIS = 50;

  private final Client client;
  private final Part part;
  private long lastGroup = NOISY;
  private boolean busy;
  private boolean drained;
  private LagExcuse excuse = new LagExcuse();

  /** Until then a receive that got no answer may still be reading the bodies that it chose. */
  private long settledMillis;

  /** A message that only such a receive can still take, or 0. No other is made meanwhile. */
  private long overdue;

  /** It is repeated until its call succeeds. */
  private Runnable step = this::sendQuiet;

  QuietGroups(Client client, Tenant tenant) {
    this.client = client;
    part = tenant.create(QUEUE, Tenant.rules(false, null));
    for (int batch = 0; batch < NOISY_BATCHES; batch++) {
      var messages = IntStream.range(0, BATCH).mapToObj(_ -> message(NOISY)).toList();
      var _ = client.wire().insist(QUEUE, new Call.Send(messages));
    }
    watchTheLeader();
  }

  void act() {
    if (!busy) step.run();
  }

  void drain() {
    drained = true;
    if (overdue != 0) {
      client.world().simulation.runFor(Math.max(0, settledMillis - nowMillis()));
      demandReceived(client.wire().insist(QUEUE, new Call.Get(overdue)));
    }
    var _ = client.wire().insist(QUEUE, new Call.Purge(Letter.newDedupKey(client.dice())));
  }

  private void sendQuiet() {
    var send = new Call.Send(List.of(message(++lastGroup)));
    step = () -> call(send, this::expectSoon);
  }

  private void expectSoon(Reply.Sent sent) {
    excuse = new LagExcuse();
    expectWithin(RECEIVES, sent.sequences().getFirst());
  }

  private void expectWithin(int receives, long serial) {
    step = receives == 0 ? () -> judge(serial) : () -> receive(receives, serial);
  }

  private void judge(long serial) {
    boolean isSettled = nowMillis() >= settledMillis;
    call(
        new Call.Get(serial),
        found -> {
          if (isSettled || !isUnreceived(found)) demandReceived(found);
          else overdue = serial;
        });
  }

  /** Nothing is deleted, so the backlog lasts. */
  private void receive(int left, long serial) {
    boolean wasBehind = leaderLacksTheMessage();
    call(
        new Call.Receive(BATCH, 1, 0, client.world().simulation.random().nextLong(), false),
        _ -> expectWithin(excuses(wasBehind || leaderLacksTheMessage()) ? left : left - 1, serial));
  }

  private boolean excuses(boolean isBehind) {
    return excuse.covers(isBehind, client.wire().flaky, nowMillis());
  }

  private void watchTheLeader() {
    if (drained) return;
    client.world().simulation.afterMillis(LOOK_MILLIS, this::watchTheLeader);
    if (leaderLacksTheMessage() && streamHasAMajority()) excuse.laggedNeedlessly(LOOK_MILLIS);
  }

  private boolean streamHasAMajority() {
    return client.world().leaderStatus(Groups.stream(part.shard())).stream()
        .anyMatch(status ->
            status.hasMajority(node ->
                status.members().stream()
                    .anyMatch(each -> each.node() == node && each.active() && !each.suspect())));
  }

  /** Receives go on while the leader's stream is behind, and choose among what it has. */
  private boolean leaderLacksTheMessage() {
    long sent = NOISY_BATCHES * BATCH + lastGroup - NOISY;
    return client.world().leader(Groups.state(part.shard())).stream()
        .flatMap(machine -> machine.boot().node().shards().stream())
        .anyMatch(
            local -> local.shard() == part.shard() && local.stream().last(part.subject()) < sent);
  }

  private static boolean isUnreceived(Reply.Messages found) {
    return found.messages().stream().anyMatch(message -> message.receiveCount() == 0);
  }

  private void demandReceived(Reply.Messages found) {
    if (isUnreceived(found))
      throw new AssertionError("fairness: a quiet group waits behind a backlog: " + found);
    client.world().trace.count("quiet groups served", found.messages().size());
    overdue = 0;
    sendQuiet();
  }

  private <R extends Reply> void call(Call<R> call, Consumer<R> next) {
    busy = true;
    client
        .wire()
        .call(
            QUEUE,
            call,
            answer -> {
              busy = false;
              if (answer.ok()) next.accept(answer.get());
              else if (call instanceof Call.Receive)
                settledMillis = nowMillis() + MinorityFaults.ANY_MILLIS;
            });
  }

  private long nowMillis() {
    return client.world().simulation.nowMillis();
  }

  private Call.Outgoing message(long group) {
    return new Call.Outgoing(Letter.newDedupKey(client.dice()), 0, group, Bytes.utf8("m"));
  }
}
