package com.tidewell.tideq.queue.search;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Matcher;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Payloads;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.ShardExchange;
import com.tidewell.tideq.queue.move.MoveMemory;
import com.tidewell.tideq.queue.store.Envelope;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.view.QueueView;
import com.tidewell.tideq.stream.Stream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One page of a search. It reads bodies in batches and tests them in the background, until it has
 * enough or its time is up. Nothing outlives the call, so any leader can serve the next page.
 *
 * <p>Invariant: each message up to {@link #after} has been tested, counted as unreadable, or found
 * gone after the first barrier. A body never changes, so only the matches' states need the second.
 */
public final class Search {
  /** A page stops reading, and then testing, before a router would repeat its call. */
  private static final long READING_MILLIS = 200;

  private static final long TESTING_MILLIS = 400;

  private static final int MOST_STEPS_PER_BATCH = 1024;

  /** As an {@link com.tidewell.tideq.api.Allowance} counts them. They take under a millisecond. */
  private static final int BYTES_PER_TASK = 256 << 10;

  private record Match(
      Stores.Entry entry,
      Message.@Nullable Origin origin,
      int untaggedReceives,
      int payloadBytes) {}

  private final ShardExchange exchange;
  private final Call.Search call;
  private final Inspection inspection;
  private final Shard shard;
  private final Stores stores;
  private final SearchLine line;
  private final Function<Bytes, Matcher.Result> test;
  private final MoveMemory.Hold memory;
  private final long batchBytes;
  private final List<Match> matches = new ArrayList<>();
  private @Nullable QueueView view;
  private long account;
  private long beganMillis;
  private long after;
  private long through;
  private int searched;
  private int unreadable;

  /** Whether the next body is not to be had just now, though it is not lost. */
  private boolean isBlocked;

  public Search(
      ShardExchange exchange, Call.Search call, Inspection inspection, MoveMemory batches) {
    this.exchange = exchange;
    this.call = call;
    this.inspection = inspection;
    shard = exchange.shard();
    stores = shard.stores();
    line = shard.workspace().searches;
    test = line.matcher.compile(call.criteria());
    memory = batches.newHold();
    batchBytes = batches.batchBytes();
  }

  public void start() {
    exchange.enter(_ -> exchange.confirmBoth(this::join));
  }

  long account() {
    return account;
  }

  void takeTurn() {
    memory.awaitTurn(stores.loop(), () -> inBackground(this::readBatch));
  }

  private void join(QueueView confirmed) {
    view = confirmed;
    var owner = confirmed.profile().owner();
    account = owner == null ? 0 : owner.account();
    long last = confirmed.lastSequence();
    through = call.throughSequence() == 0 ? last : Math.min(call.throughSequence(), last);
    after = Math.min(Math.max(call.afterSequence(), confirmed.oldest() - 1), through);
    beganMillis = stores.loop().nowMillis();
    if (!line.tryJoin(this)) exchange.refuse(Refusal.OVERLOADED);
  }

  private void inBackground(Consumer<QueueView> step) {
    stores
        .loop()
        .inBackground(() -> {
          if (shard.leads() && view != null && !view.isDiscarded()) {
            step.accept(view);
          } else {
            memory.set(0);
            line.endTurn(/* wantsAnother= */ false);
            exchange.retry();
          }
        });
  }

  private void readBatch(QueueView current) {
    var batch = new Batch(current);
    stores.stream().scan(current.subject(), after, batch);
    memory.set(batch.bytes);
    stores.readBodies(
        current.subject(),
        batch.entries,
        (List<@Nullable Bytes> bodies) -> inBackground(_ -> testFrom(0, batch, bodies)));
  }

  private void testFrom(int first, Batch batch, List<@Nullable Bytes> bodies) {
    int index = first;
    for (long bytes = 0; index < bodies.size() && bytes < BYTES_PER_TASK && !mustStop(); index++)
      bytes += test(batch.entries.get(index), bodies.get(index));
    int next = index;
    if (next == bodies.size() && !isBlocked) after = batch.last;
    long limitMillis = next < bodies.size() ? TESTING_MILLIS : READING_MILLIS;
    boolean goesOn =
        after < through && !mustStop() && stores.loop().nowMillis() - beganMillis < limitMillis;
    if (goesOn && next < bodies.size()) {
      inBackground(_ -> testFrom(next, batch, bodies));
      return;
    }
    memory.set(0);
    line.endTurn(goesOn);
    if (isBlocked && searched == 0) exchange.retry();
    else if (!goesOn) exchange.confirmBoth(this::answer);
  }

  private boolean mustStop() {
    return isBlocked || matches.size() >= call.max();
  }

  /** Returns how much work that was. */
  private int test(Stores.Entry entry, @Nullable Bytes body) {
    isBlocked = body == null && !stores.stream().isLost(exchange.subject(), entry.sequence());
    if (isBlocked) return 0;
    after = entry.sequence();
    searched++;
    if (body == null) {
      unreadable++;
      return 0;
    }
    var envelope = Envelope.open(entry.tag(), body);
    switch (test.apply(envelope.payload())) {
      case MATCH ->
          matches.add(
              new Match(
                  entry,
                  envelope.origin(),
                  envelope.untaggedReceives(),
                  envelope.payload().length()));
      case UNREADABLE -> unreadable++;
      case NO_MATCH -> {}
    }
    return Payloads.allowanceFor(envelope.payload());
  }

  private void answer(QueueView current) {
    var live = new LinkedHashMap<Long, Reply.Listed>();
    for (var match : matches) {
      var state = current.stateOf(match.entry.sequence());
      if (state == null) continue;
      var listed = inspection.describe(current, match.entry, state);
      live.put(
          listed.sequence(), listed.from(match.origin, match.untaggedReceives, match.payloadBytes));
    }
    Consumer<Set<Long>> leaveOut =
        arrived -> {
          live.keySet().removeAll(arrived);
          var page =
              new Reply.Listing(List.copyOf(live.values()), after < through ? after : 0, through);
          exchange.answer(new Reply.Matches(page, searched, unreadable));
        };
    shard.departed().find(exchange, current, live::containsKey, leaveOut);
  }

  /** The live messages up to {@link #last}. */
  private final class Batch implements Stream.Visitor {
    private final QueueView current;
    final List<Stores.Entry> entries = new ArrayList<>();
    long last = through;
    long bytes;
    private int steps;

    Batch(QueueView current) {
      this.current = current;
    }

    @Override
    public boolean visit(long sequence, long timeMillis, long tag, int bodyBytes) {
      if (sequence > through) return false;
      if (++steps > MOST_STEPS_PER_BATCH || bytes >= batchBytes) {
        last = sequence - 1;
        return false;
      }
      if (current.stateOf(sequence) != null) {
        entries.add(new Stores.Entry(sequence, timeMillis, tag, bodyBytes));
        bytes += bodyBytes;
      }
      return true;
    }
  }
}
