package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.api.CallHead;
import com.tidewell.tideq.api.CallKind;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Pool;
import com.tidewell.tideq.cluster.catalog.KeyUse;
import com.tidewell.tideq.queue.Engine;
import com.tidewell.tideq.queue.Responder;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The calls that one engine has not answered. Of a receive or a visibility change only one attempt
 * is with the engine at a time, or both could take effect.
 */
final class OpenCalls {
  private static final Reply UNAVAILABLE = new Reply.Refused(Refusal.UNAVAILABLE);
  private static final int MOST_RETRIED = 1_024;
  private static final int MAX_SPARES = 256;

  /** A map never shrinks below this, so it is not rebuilt whenever a burst has passed. */
  private static final int USUAL_CALLS = 96;

  /** A call, under the latest of its attempts. */
  final class Open extends Attempt implements Responder {
    /** The use of a long poll's key. Empty for other calls. */
    private final Encoder pollsKey = new Encoder(0);

    private boolean inUse;
    private boolean isExclusive;
    private boolean isReceive;

    /** Whether it came as a client's retry, and not as a router's repeat. */
    private boolean isRetry;

    /** The same for a receive and for its client's retries. */
    private long attemptKey;

    private Engine.@Nullable Pending pending;

    boolean isPoll() {
      return pollsKey.size() > 0;
    }

    KeyUse key() {
      return KeyUse.decode(new Decoder().borrow(pollsKey));
    }

    @Override
    public void reply(Encodable reply) {
      answers.accept(this, reply);
      close(this);
    }
  }

  private final Engine engine;
  private final BiConsumer<Attempt, Encodable> answers;
  private final Pool<Open> spares = new Pool<>(MAX_SPARES, Open::new);

  /** The receives and visibility changes, by their IDs. */
  private final Long2ObjectMap<Open> exclusive = new Long2ObjectOpenHashMap<>(USUAL_CALLS);

  /** The receives among them, by their attempt keys. */
  private final Long2ObjectMap<Open> receives = new Long2ObjectOpenHashMap<>(USUAL_CALLS);

  /** The attempt keys of the receives that clients have retried lately, the oldest first. */
  private final LongLinkedOpenHashSet retried = new LongLinkedOpenHashSet();

  OpenCalls(Engine engine, BiConsumer<Attempt, Encodable> answers) {
    this.engine = engine;
    this.answers = answers;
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
    call.copyFrom(ask.attempt);
    call.inUse = true;
    call.isExclusive = isExclusive(head);
    call.isReceive = head.kind() == CallKind.RECEIVE;
    call.pollsKey.clear();
    if (call.isExclusive) exclusive.put(call.id, call);
    if (head.waitMillis() > 0) call.pollsKey.raw(ask.key, ask.key.remaining());
    if (call.isReceive && !admit(call, ask.subject, head)) {
      call.reply(UNAVAILABLE);
      return;
    }
    var pending =
        engine.handle(
            ask.subject,
            ask.version,
            ask.streamDeadlineMillis,
            ask.stateDeadlineMillis,
            ask.call,
            call);
    if (pending != null && call.isReceive) call.pending = pending;
  }

  /** Ends a receive without an answer. A change is only forgotten, since it may take effect. */
  void cancel(long id) {
    var call = exclusive.get(id);
    if (call == null) return;
    var pending = call.pending;
    if (pending == null) {
      forget(call);
    } else {
      pending.cancel();
      close(call);
    }
  }

  void dismiss(Attempt attempt, Reply reply) {
    answers.accept(attempt, reply);
    cancel(attempt.id);
  }

  /** The receives and visibility changes that pass the test. */
  List<Open> select(Predicate<Open> test) {
    return exclusive.values().stream().filter(test).toList();
  }

  /**
   * A client's retry through another gateway ends its first attempt, whichever comes first. That
   * one could otherwise claim messages that nobody gets.
   */
  private boolean admit(Open call, long subject, CallHead head) {
    long key = head.attempt() ^ HashCommon.mix(subject);
    call.attemptKey = key;
    call.isRetry = call.number == 1 && head.isReplay();
    if (head.isWatch()) return true;
    if (!head.isReplay() && !retried.isEmpty() && retried.contains(key)) return false;
    var twin = receives.put(key, call);
    if (twin != null && twin.isRetry && !call.isRetry) {
      receives.put(key, twin);
      return false;
    }
    if (twin != null && head.isReplay()) dismiss(twin, UNAVAILABLE);
    if (call.isRetry && retried.add(key) && retried.size() > MOST_RETRIED)
      retried.removeFirstLong();
    return true;
  }

  private void forget(Open call) {
    if (call.isExclusive) exclusive.remove(call.id);
    if (call.isReceive) receives.remove(call.attemptKey, call);
    call.isExclusive = false;
  }

  private void close(Open call) {
    Invariant.check(call.inUse, "call %d has ended twice", call.id);
    forget(call);
    call.inUse = false;
    call.pending = null;
    spares.giveBack(call);
  }
}
