package com.tidewell.tideq.queue;

import com.google.common.util.concurrent.Runnables;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Request;
import com.tidewell.tideq.api.ShardTime;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.state.StateStore;
import com.tidewell.tideq.stream.Stream;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves a shard's queues from its stream and its state store. It admits and dispatches calls. */
public final class QueueEngine implements Engine {
  private final Stores stores;
  private final Shard shard;
  private final Quota receives;
  private final Quota otherCalls;
  private final Sends sends;
  private final LookUps lookUps;
  private final Receipts receipts;
  private final Inspection inspection;
  private final Management management;

  public QueueEngine(
      int shard, Loop loop, Stream stream, StateStore state, Courier courier, EngineLimits limits) {
    stores = new Stores(loop, stream, state);
    this.shard = new Shard(shard, stores, courier, limits);
    receives = new Quota(limits.receives());
    otherCalls = new Quota(limits.otherCalls());
    sends = new Sends(stores, this.shard.views(), this.shard.admission());
    lookUps = new LookUps(stream);
    receipts = new Receipts(this.shard);
    inspection = new Inspection(this.shard);
    management = new Management(this.shard);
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
    var deadline = new ShardTime(streamDeadlineMillis, stateDeadlineMillis);
    boolean[] over = {false};
    var cancel =
        handle(
            new Request(subject, version, deadline, Call.decode(call)),
            reply -> {
              if (over[0]) return;
              over[0] = true;
              responder.reply(reply);
            });
    if (over[0]) return null;
    return () -> {
      over[0] = true;
      cancel.run();
    };
  }

  @Override
  public long streamMillis() {
    return stores.streamMillis();
  }

  @Override
  public long stateMillis() {
    return stores.stateMillis();
  }

  @Override
  public Runnable handle(Request request, Consumer<Reply> done) {
    var quota = request.call() instanceof Call.Receive ? receives : otherCalls;
    if (!shard.leads()) {
      done.accept(new Reply.Retry(stores.state().replica().leader()));
    } else if (quota.isSpent()) {
      done.accept(new Reply.Refused(Refusal.OVERLOADED));
    } else {
      quota.take(1);
      return dispatch(new Exchange(shard, request, quota, done));
    }
    return Runnables.doNothing();
  }

  @Override
  public ShardTime time() {
    return new ShardTime(stores.streamMillis(), stores.stateMillis());
  }

  @Override
  public void census(Consumer<Census> done) {
    new CensusTaker(shard, done).proceed();
  }

  @Override
  public void close() {
    shard.close();
  }

  private Runnable dispatch(Exchange exchange) {
    switch (exchange.request().call()) {
      case Call.Receive call -> {
        var receive = new Receive(shard, exchange, call);
        receive.start();
        return receive::cancel;
      }
      case Call.Send call -> sends.send(exchange, call);
      case Call.Admit call -> exchange.unlessLoading(() -> sends.admit(exchange, call));
      case Call.FindSends call -> lookUps.findSends(exchange, call);
      case Call.FindArrivals call -> lookUps.findArrivals(exchange, call);
      case Call.FindPurge call -> lookUps.findPurge(exchange, call);
      case Call.FindClaim call -> LookUps.findClaim(exchange, call);
      case Call.Delete call -> receipts.delete(exchange, call);
      case Call.ChangeVisibility call -> receipts.changeVisibility(exchange, call);
      case Call.Count _ -> inspection.count(exchange);
      case Call.ListMessages call -> inspection.list(exchange, call);
      case Call.Get call -> inspection.get(exchange, call);
      case Call.FindDeadLetter call -> inspection.findDeadLetter(exchange, call);
      case Call.Check _ -> exchange.confirmState(_ -> exchange.answer(new Reply.Done()));
      case Call.Crowded call -> {
        shard.admission().noticed(call.account());
        exchange.answer(new Reply.Done());
      }
      case Call.Purge call -> management.purge(exchange, call);
      case Call.Configure call -> management.configure(exchange, call);
      case Call.Drop _ -> management.drop(exchange);
      case Call.StartRedrive call -> management.startRedrive(exchange, call);
      case Call.CancelRedrive call -> management.cancelRedrive(exchange, call);
      case Call.ListRedrives _ -> management.listRedrives(exchange);
    }
    return Runnables.doNothing();
  }
}
