package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.api.CallHead;
import com.tidewell.tideq.api.CallKind;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.retry.AttemptStamp;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Pool;
import com.tidewell.tideq.cluster.routing.RetriedReceives.Outcome;
import com.tidewell.tideq.queue.Engine;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The calls that one engine has not answered. Of a receive or a visibility change only one attempt
 * is with the engine at a time, or both could take effect.
 */
final class OpenCalls {
  private static final Reply OVERLOADED = new Reply.Refused(Refusal.OVERLOADED);
  private static final Reply OVERTAKEN = new Reply.Refused(Refusal.OVERTAKEN);
  private static final Reply STALE_ROUTE = new Reply.Refused(Refusal.STALE_ROUTE);

  /** A map never shrinks below this, so it is not rebuilt whenever a burst has passed. */
  private static final int USUAL_CALLS = 96;

  private final Engine engine;
  private final ShardTransport transport;
  private final ShardAdmission admission;
  private final CallBacklog backlog;
  private final FlowControl flow;
  private final BiConsumer<Attempt, Encodable> answers;
  private final Supplier<Reply> retry;
  private final Pool<OpenCall> spares;
  private final Decoder resumed = new Decoder();

  /** The receives and visibility changes, by their IDs. */
  private final Long2ObjectMap<OpenCall> exclusive = new Long2ObjectOpenHashMap<>(USUAL_CALLS);

  /** The receives among them, by their attempt keys. */
  private final Long2ObjectMap<OpenCall> receives = new Long2ObjectOpenHashMap<>(USUAL_CALLS);

  private final RetriedReceives retried;

  /** How often the leader has changed. */
  private int leaderChanges;

  OpenCalls(
      Engine engine,
      ShardTransport transport,
      CallBacklog backlog,
      BiConsumer<Attempt, Encodable> answers,
      Supplier<Reply> retry,
      RetriedReceives retried) {
    this.retried = retried;
    this.engine = engine;
    this.transport = transport;
    this.backlog = backlog;
    this.answers = answers;
    this.retry = retry;
    spares = transport.spareCalls();
    admission = transport.admission();
    flow = transport.flow();
  }

  static boolean isExclusive(CallHead head) {
    return head.kind() == CallKind.RECEIVE || head.kind() == CallKind.CHANGE_VISIBILITY;
  }

  /** Joins an earlier attempt that is still under way, and returns whether there is one. */
  boolean join(Attempt attempt) {
    var earlier = exclusive.get(attempt.id);
    if (earlier != null && attempt.number > earlier.number) earlier.copyFrom(attempt);
    return earlier != null;
  }

  void begin(Ask ask, CallHead head) {
    var call = spares.take();
    call.begin(this, ask, head);
    if (call.isExclusive) exclusive.put(call.id, call);
    if (head.waitMillis() > 0) call.waitUntilMillis = nowMillis() + head.waitMillis();
    if (!admit(call, head)) {
      end(call, OVERTAKEN);
      return;
    }
    if (retried.needsNotes(call)) {
      call.keep(ask);
      var noting = new Noting(call);
      call.pending = noting;
      retried.noteEarlier(call, noting);
      return;
    }
    if (!admission.mayBegin(call)) {
      call.keep(ask);
      admission.add(call);
      return;
    }
    var bytes = ask.call;
    boolean waits = mustWait(call, bytes.remaining());
    if (waits || !call.hasPayload || !engine.leadsStream()) call.keep(ask);
    if (waits) await(call, /* wasTurnedDown= */ false);
    else start(call, bytes);
  }

  /** For a call that has waited for its turn. */
  void startOrAwait(OpenCall call, int callBytes) {
    if (mustWait(call, callBytes)) await(call, /* wasTurnedDown= */ false);
    else resume(call, /* isLastTry= */ false);
  }

  private boolean mustWait(OpenCall call, int callBytes) {
    boolean isBehindOthers = call.hasPayload && backlog.sendBytes() > 0;
    return isBehindOthers || !hasRoom(call, callBytes);
  }

  /** Ends a receive without an answer. A change is only forgotten, since it may take effect. */
  void cancel(long id) {
    var call = exclusive.get(id);
    if (call == null) return;
    var pending = call.pending;
    if (call.place.line() != null) {
      if (admission.holds(call)) admission.remove(call);
      else backlog.remove(call);
      close(call);
    } else if (pending == null) {
      call.isLastTry = true;
      forget(call);
    } else {
      pending.cancel();
      close(call);
    }
  }

  /** A call was checked against the term in which it came, so it must not start in another. */
  void returnWaiting() {
    leaderChanges++;
    for (var call : admission.removeAll(this)) end(call, retry.get());
    for (var call : backlog.removeAll()) end(call, retry.get());
  }

  void dismiss(Attempt attempt, Reply reply) {
    answers.accept(attempt, reply);
    cancel(attempt.id);
  }

  /** The receives and visibility changes that pass the test. */
  List<OpenCall> select(Predicate<OpenCall> test) {
    return exclusive.values().stream().filter(test).toList();
  }

  /**
   * A client's retry through another gateway ends its earlier attempts, whichever comes first. They
   * could otherwise claim messages that nobody gets.
   */
  private boolean admit(OpenCall call, CallHead head) {
    if (!call.isReceive && head.kind() != CallKind.FIND_CLAIM) return true;
    long key = head.attempt() ^ HashCommon.mix(call.subject);
    call.attemptKey = key;
    call.isRetry = call.number == 1 && head.isReplay();
    if (head.isWatch()) return true;
    if (retried.isOvertaken(call.subject, head.attempt(), head.stamp())) return false;
    var twin = call.isReceive ? receives.put(key, call) : receives.get(key);
    if (twin == null) return true;
    if (call.isReceive && givesWay(call, twin)) {
      receives.put(key, twin);
      return false;
    }
    // A wide queue's retry may claim in one part only, but its earlier attempts could in any.
    if (head.isReplay() || AttemptStamp.precedes(twin.clientsStamp, head.stamp()))
      dismiss(twin, OVERTAKEN);
    return true;
  }

  /** A router's repeat may be of an attempt that its client gave up before it made the twin. */
  private static boolean givesWay(OpenCall call, OpenCall twin) {
    if (AttemptStamp.precedes(twin.clientsStamp, call.clientsStamp)) return false;
    if (AttemptStamp.precedes(call.clientsStamp, twin.clientsStamp)) return true;
    boolean isNewerCall =
        AttemptStamp.call(call.clientsStamp) != AttemptStamp.call(twin.clientsStamp)
            && call.arrivedMillis > twin.arrivedMillis;
    return twin.isRetry && !call.isRetry && !isNewerCall;
  }

  /** The engine has answered. If that is only for want of room, the call waits for some. */
  void replied(OpenCall call, Encodable reply) {
    boolean lacksRoom =
        reply instanceof Reply.Refused(var refusal) && refusal == Refusal.OVERLOADED;
    if (lacksRoom && !call.isLastTry) await(call, /* wasTurnedDown= */ true);
    else end(call, reply);
  }

  void resume(OpenCall call, boolean isLastTry) {
    call.isLastTry = isLastTry;
    if (isLastTry && isCutOff(call)) end(call, OVERLOADED);
    else start(call, call.again(nowMillis(), resumed));
    resumed.forget();
  }

  boolean hasRoom(OpenCall call, int callBytes) {
    return engine.hasRoom(call.isReceive, call.hasPayload ? callBytes : 0) && !isCutOff(call);
  }

  /** A link drops what it cannot hold, and by then a receive has claimed its messages. */
  private boolean isCutOff(OpenCall call) {
    return call.expectsLargeReply && transport.peers().isCongested(call.firstHop());
  }

  private void start(OpenCall call, Decoder bytes) {
    var pending =
        engine.handle(
            call.subject,
            call.version,
            call.streamDeadlineMillis,
            call.stateDeadlineMillis,
            bytes,
            call);
    if (pending != null && call.isReceive) call.pending = pending;
  }

  /** A call that cannot wait here goes back to its router, which has a copy. */
  private void await(OpenCall call, boolean wasTurnedDown) {
    call.pending = null;
    if (call.sinceMillis == LeaderCache.NEVER) call.sinceMillis = nowMillis();
    if (call.isKept() && backlog.add(call, wasTurnedDown)) return;
    flow.returned.incrementAndGet();
    end(call, retry.get());
  }

  private long nowMillis() {
    return transport.loop().nowMillis();
  }

  private void end(OpenCall call, Encodable reply) {
    admission.answered(call);
    answers.accept(call, reply);
    close(call);
  }

  private void forget(OpenCall call) {
    if (call.isExclusive) exclusive.remove(call.id);
    if (call.isReceive) receives.remove(call.attemptKey, call);
    call.isExclusive = false;
  }

  private void close(OpenCall call) {
    forget(call);
    call.end();
    spares.giveBack(call);
    backlog.roomCameBack();
  }

  /** A retry's wait for its notes. Once it is cancelled, its slot may be another call's. */
  private final class Noting implements Engine.Pending, Consumer<Outcome> {
    private final int changesBefore = leaderChanges;
    private @Nullable OpenCall waiting;

    Noting(OpenCall call) {
      waiting = call;
    }

    @Override
    public void cancel() {
      waiting = null;
    }

    @Override
    public void accept(Outcome noted) {
      var call = waiting;
      if (call == null) return;
      call.pending = null;
      if (noted == Outcome.IN_DOUBT || changesBefore != leaderChanges) end(call, retry.get());
      else if (noted == Outcome.STALE_ROUTE) end(call, STALE_ROUTE);
      else if (call.hasRoom()) resume(call, /* isLastTry= */ false);
      else await(call, /* wasTurnedDown= */ false);
    }
  }
}
