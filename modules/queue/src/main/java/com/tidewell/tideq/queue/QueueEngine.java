package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.CallKind;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.queue.call.Operation;
import com.tidewell.tideq.queue.cleanup.Cleanup;
import com.tidewell.tideq.queue.history.History;
import com.tidewell.tideq.queue.metrics.Census;
import com.tidewell.tideq.queue.metrics.CensusTaker;
import com.tidewell.tideq.queue.move.Arrivals;
import com.tidewell.tideq.queue.move.MoveMemory;
import com.tidewell.tideq.queue.move.Repeats;
import com.tidewell.tideq.queue.move.Standings;
import com.tidewell.tideq.queue.recovery.Discarded;
import com.tidewell.tideq.queue.recovery.Discards;
import com.tidewell.tideq.queue.recovery.Reconciler;
import com.tidewell.tideq.queue.retry.LookUps;
import com.tidewell.tideq.queue.search.Inspection;
import com.tidewell.tideq.queue.search.Removal;
import com.tidewell.tideq.queue.search.Search;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.task.TaskSteps;
import com.tidewell.tideq.state.StateStore;
import com.tidewell.tideq.stream.Stream;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves a shard's queues from its stream and its state store. It admits and dispatches calls. */
public final class QueueEngine implements Engine {
  /** More than the heads that a batch's messages gain in the stream's log. */
  private static final int ENTRY_BYTES = 512;

  private final Stores stores;
  private final Shard shard;
  private final Arrivals arrivals;
  private final Standings standings;
  private final Repeats repeats;
  private final LookUps lookUps;
  private final Inspection inspection;
  private final Management management;
  private final TaskSteps taskSteps;
  private final MoveMemory batchMemory;

  public QueueEngine(
      int shard,
      Loop loop,
      Stream stream,
      StateStore state,
      Courier courier,
      Names names,
      EngineLimits limits,
      Workspace workspace) {
    stores = new Stores(loop, stream, state);
    this.shard = new Shard(shard, stores, courier, names, limits, workspace);
    arrivals = new Arrivals(this.shard);
    standings = new Standings(this.shard);
    repeats = new Repeats(this.shard);
    lookUps = new LookUps(stream);
    inspection = new Inspection(this.shard);
    management = new Management(this.shard);
    taskSteps = new TaskSteps(this.shard);
    batchMemory = limits.bodyBytes().moves;
    this.shard.start();
  }

  @Override
  public @Nullable Pending handle(
      long subject,
      long version,
      long streamDeadlineMillis,
      long stateDeadlineMillis,
      Decoder call,
      Responder responder) {
    var work = shard.workspace();
    var head = work.head.read(call);
    var quota =
        head.kind() == CallKind.RECEIVE ? shard.leases().openReceives() : shard.openOtherCalls();
    var obstacle =
        shard.leads()
            ? shard.gate().obstacleTo(head.kind(), subject)
            : new Reply.Retry(stores.state().replica().leader());
    if (obstacle != null) {
      responder.reply(obstacle);
      return null;
    }
    if (quota.isSpent()) {
      responder.reply(new Reply.Refused(Refusal.OVERLOADED));
      return null;
    }
    Operation operation =
        switch (head.kind()) {
          case SEND -> work.sends.read(head, call);
          case RECEIVE -> shard.leases().readReceive(head, call);
          case DELETE, CHANGE_VISIBILITY -> shard.leases().readReceipts(head, call);
          case FIND_SENDS -> {
            var find = (Call.FindSends) Call.decode(head, call);
            var arrival =
                new Stream.Arrival()
                    .set(stores.toLogMillis(head.arrivedMillis()), head.heldMillis());
            yield new ShardExchange(
                shard,
                head.arrivedMillis(),
                exchange -> lookUps.findSends(exchange, find, arrival));
          }
          default -> {
            var rare = Call.decode(head, call);
            yield new ShardExchange(
                shard, head.arrivedMillis(), exchange -> dispatch(exchange, rare));
          }
        };
    return operation.run(
            shard.core(),
            quota,
            subject,
            head.queueId(),
            version,
            streamDeadlineMillis,
            stateDeadlineMillis,
            responder)
        ? operation
        : null;
  }

  @Override
  public boolean hasRoom(boolean isReceive, int payloadBytes) {
    if (isReceive) return shard.leases().hasRoomForAReceive();
    return !shard.openOtherCalls().isSpent()
        && (payloadBytes == 0 || stores.stream().replica().hasRoomFor(payloadBytes + ENTRY_BYTES));
  }

  @Override
  public boolean leadsStream() {
    return stores.stream().replica().isLeader();
  }

  @Override
  public boolean lacksAKey() {
    return shard.leases().lacksAKey();
  }

  @Override
  public long streamMillis() {
    return stores.streamMillis() + stores.missedMillis();
  }

  @Override
  public long stateMillis() {
    return stores.stateMillis() + stores.missedMillis();
  }

  @Override
  public void census(Consumer<Census> done) {
    new CensusTaker(shard).take(done);
  }

  @Override
  public History history() {
    return shard.sampler().history();
  }

  @Override
  public void sample() {
    shard.sampler().closePeriod();
  }

  @Override
  public void discard(long subject, List<Long> sequences, Consumer<Discarded> done) {
    new Discards(shard).discard(subject, sequences, done);
  }

  @Override
  public void lossesChanged() {
    shard.gate().review();
  }

  @Override
  public boolean isRecovering() {
    return shard.views().areSuspended();
  }

  @Override
  public @Nullable Reconciler reconciler() {
    return shard.leads() && shard.views().areSuspended() ? new Reconciler(shard) : null;
  }

  @Override
  public OldWork oldWork() {
    return shard.oldWork();
  }

  public Cleanup cleanup() {
    return new Cleanup(shard.sweeper(), shard.purgeHolds(), shard.core()::noteDeletesIn);
  }

  @Override
  public void close() {
    shard.close();
  }

  private void dispatch(ShardExchange exchange, Call<?> rare) {
    switch (rare) {
      case Call.Send _, Call.Receive _, Call.Delete _, Call.ChangeVisibility _, Call.FindSends _ ->
          throw Invariant.broken("a call has missed its own way in");
      case Call.Admit call -> arrivals.admit(exchange, call);
      case Call.Move call -> arrivals.take(exchange, call);
      case Call.ConfirmMoves call -> shard.openBatches().confirm(exchange, call);
      case Call.FindMoves call -> standings.find(exchange, call);
      case Call.ListMoves call -> standings.list(exchange, call);
      case Call.RepeatMoves call -> repeats.await(exchange, call);
      case Call.ListOwed call -> repeats.list(exchange, call);
      case Call.ListTails call -> shard.fanouts().listTails(exchange, call);
      case Call.CheckLevel _ -> shard.recall().checkLevel(exchange);
      case Call.FindMoveFloor _ -> shard.inboxSweeper().findFloor(exchange);
      case Call.FindArrivals call -> lookUps.findArrivals(exchange, call);
      case Call.FindPurge call -> lookUps.findPurge(exchange, call);
      case Call.ReadKeys call -> lookUps.readKeys(exchange, call);
      case Call.ConfirmKeys _ -> lookUps.confirmKeys(exchange);
      case Call.FindClaim call -> LookUps.findClaim(exchange, call);
      case Call.ListBacklogs _ -> shard.fanouts().list(exchange);
      case Call.Count _ -> inspection.count(exchange);
      case Call.ListMessages call -> inspection.list(exchange, call);
      case Call.Get call -> inspection.get(exchange, call);
      case Call.FindDeadLetter call -> inspection.findDeadLetter(exchange, call);
      case Call.Search call -> new Search(exchange, call, inspection, batchMemory).start();
      case Call.Remove call -> new Removal(exchange, call).start();
      case Call.Check _ -> exchange.confirmState(_ -> exchange.answer(new Reply.Done()));
      case Call.Crowded call -> {
        shard.admission().noticed(call.account());
        exchange.answer(new Reply.Done());
      }
      case Call.Purge call -> management.purge(exchange, call);
      case Call.Configure call -> management.configure(exchange, call);
      case Call.ListSubjects call -> management.listSubjects(exchange, call);
      case Call.Drop call -> management.drop(exchange, call);
      case Call.ReadFigures call -> new CensusTaker(shard).read(exchange, call);
      case Call.ReadHistory _ -> shard.sampler().read(exchange);
      case Call.Measure _ -> shard.tasks().measure(exchange);
      case Call.StartTask call -> shard.tasks().start(exchange, call);
      case Call.StartRedrive call -> shard.tasks().startLegacy(exchange, call);
      case Call.CancelRedrive call -> shard.tasks().cancel(exchange, call);
      case Call.ListRedrives _ -> shard.tasks().list(exchange);
      case Call.MoveStep call -> taskSteps.take(exchange, call);
    }
  }
}
