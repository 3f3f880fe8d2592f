package com.tidewell.tideq.queue.search;

import com.tidewell.tideq.api.Allowance;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Payloads;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.SleepTag;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.ShardExchange;
import com.tidewell.tideq.queue.move.Departed;
import com.tidewell.tideq.queue.store.Envelope;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.store.Tag;
import com.tidewell.tideq.queue.view.LongWalk;
import com.tidewell.tideq.queue.view.OldestStart;
import com.tidewell.tideq.queue.view.QueueView;
import com.tidewell.tideq.stream.Stream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Counts, listings and reads. They change nothing, and answer from a consistent pair of stores. */
public final class Inspection {
  private static final int MAX_LISTED = 10_000;

  /** How many messages one turn may step over. So a page can be short and still not the last. */
  private static final int MAX_STEPS = 50_000;

  /** How much a page may read of dead letters' bodies, which hold their IDs. */
  private static final int MAX_LISTING_BYTES = 4 << 20;

  private final Shard shard;
  private final Departed departed;
  private final Stores stores;

  public Inspection(Shard shard) {
    this.shard = shard;
    departed = shard.departed();
    stores = shard.stores();
  }

  public void count(ShardExchange exchange) {
    confirmed(
        exchange,
        view -> {
          var ofAll = OldestStart.of(view, Set.of());
          long visible = view.visibleCount();
          long inFlight = view.inFlightCount();
          long delayed = view.delayedCount();
          long chargedBytes = shard.fanouts().chargedBytes(view.subject());
          departed.find(
              exchange,
              view,
              _ -> true,
              arrived -> {
                var oldest =
                    arrived.isEmpty() || view.isDiscarded() ? ofAll : OldestStart.of(view, arrived);
                long here = inFlight - arrived.size();
                oldest.finishBy(
                    stores.loop().nowMillis() + LongWalk.PATIENCE_MILLIS,
                    () ->
                        exchange.answer(
                            new Reply.Counts(
                                visible, here, delayed, oldest.ageMillis(), chargedBytes)));
              });
        });
  }

  public void list(ShardExchange exchange, Call.ListMessages call) {
    confirmed(
        exchange,
        view -> {
          var page = new Page(view, Math.clamp(call.max(), 1, MAX_LISTED));
          long after =
              Math.min(Math.max(call.afterSequence(), view.oldest() - 1), view.lastSequence());
          stores.stream().scan(view.subject(), after, page);
          departed.find(
              exchange,
              view,
              sequence -> sequence > after && page.reaches(sequence),
              arrived ->
                  readBodies(
                      exchange,
                      page.deadLetters,
                      bodies -> {
                        if (page.canNameAll(bodies)) exchange.answer(page.open(bodies, arrived));
                        else exchange.retry();
                      }));
        });
  }

  /** By sequence number, of those that could be read. */
  private static Map<Long, Envelope> envelopes(
      List<Stores.Entry> entries, List<@Nullable Bytes> bodies) {
    var envelopes = new HashMap<Long, Envelope>();
    for (int i = 0; i < bodies.size(); i++) {
      var entry = entries.get(i);
      var body = bodies.get(i);
      if (body != null) envelopes.put(entry.sequence(), Envelope.open(entry.tag(), body));
    }
    return envelopes;
  }

  public void get(ShardExchange exchange, Call.Get call) {
    confirmed(
        exchange,
        view -> {
          long sequence = stores.stream().sequenceOf(view.subject(), call.serial());
          boolean sent = sequence >= 1 && sequence <= view.lastSequence();
          var entry = sent ? stores.entry(view.subject(), sequence) : null;
          read(
              exchange,
              call.allowance(),
              view,
              entry,
              found -> exchange.answer(new Reply.Messages(found)));
        });
  }

  public void findDeadLetter(ShardExchange exchange, Call.FindDeadLetter call) {
    confirmed(
        exchange,
        view -> {
          long from = view.profile().arrivalsFrom();
          search(
              exchange,
              call,
              view,
              from == 0 ? view.lastSequence() : Math.max(from, view.oldest()) - 1);
        });
  }

  /** Goes through the tags, and reads only the bodies whose hash of the ID is right. */
  private void search(
      ShardExchange exchange, Call.FindDeadLetter call, QueueView view, long after) {
    long[] reached = {0};
    stores.stream()
        .scan(
            view.subject(),
            after,
            (sequence, _, tag, _) -> {
              boolean stop =
                  sequence - after >= MAX_STEPS
                      || Tag.mayHaveId(tag, call.idSubject(), call.idSequence());
              if (stop) reached[0] = sequence;
              return !stop;
            });
    if (reached[0] == 0) {
      exchange.answer(new Reply.Messages(List.of()));
      return;
    }
    read(
        exchange,
        call.allowance(),
        view,
        stores.entry(view.subject(), reached[0]),
        found -> {
          var origin = found.isEmpty() ? null : found.getFirst().origin();
          if (origin != null
              && origin.idSubject() == call.idSubject()
              && origin.idSequence() == call.idSequence()) {
            exchange.answer(new Reply.Messages(found));
          } else {
            exchange.confirmBoth(current -> search(exchange, call, current, reached[0]));
          }
        });
  }

  /** Gives the message, or nothing if it is gone. */
  private void read(
      ShardExchange exchange,
      Allowance allowance,
      QueueView view,
      Stores.@Nullable Entry entry,
      Consumer<List<Message>> done) {
    var state = entry == null ? null : view.stateOf(entry.sequence());
    if (entry == null || state == null) {
      done.accept(List.of());
      return;
    }
    if (!fits(exchange, allowance, Allowance.bytesFor(entry.bodyBytes()))) return;
    var record = record(view, entry.sequence(), entry.tag());
    departed.find(
        exchange,
        view,
        sequence -> sequence == entry.sequence(),
        arrived -> {
          if (arrived.isEmpty()) readBody(exchange, allowance, entry, state, record, done);
          else done.accept(List.of());
        });
  }

  private void readBody(
      ShardExchange exchange,
      Allowance allowance,
      Stores.Entry entry,
      Message.State state,
      MessageRecord record,
      Consumer<List<Message>> done) {
    readEnvelope(
        exchange,
        entry,
        envelope -> {
          if (fits(exchange, allowance, Payloads.allowanceFor(envelope.payload())))
            done.accept(List.of(envelope.toMessage(entry.sequence(), state, record)));
        });
  }

  /** Ends the call if not. */
  private static boolean fits(ShardExchange exchange, Allowance allowance, int neededBytes) {
    if (neededBytes <= allowance.bytes()) return true;
    exchange.answer(Reply.Messages.needing(neededBytes));
    return false;
  }

  /** Has the call tried again if the body is not to be had. */
  static void readEnvelope(ShardExchange exchange, Stores.Entry entry, Consumer<Envelope> done) {
    readBodies(
        exchange,
        List.of(entry),
        bodies -> {
          var body = bodies.getFirst();
          if (body == null) exchange.retry();
          else done.accept(Envelope.open(entry.tag(), body));
        });
  }

  /** Ends the call if the shard has no room for them. Gives null for one that is not to be had. */
  static void readBodies(
      ShardExchange exchange, List<Stores.Entry> entries, Consumer<List<@Nullable Bytes>> done) {
    var budget = exchange.shard().bodyBytes();
    var stores = exchange.shard().stores();
    long subject = exchange.subject();
    long bytes = entries.stream().mapToLong(Stores.Entry::bodyBytes).sum();
    if (!budget.hasRoom(subject, bytes)) {
      exchange.refuse(Refusal.OVERLOADED);
      return;
    }
    budget.take(subject, bytes);
    stores.readBodies(
        subject,
        entries,
        bodies -> {
          budget.giveBack(subject, bytes);
          done.accept(bodies);
        });
  }

  private static void confirmed(ShardExchange exchange, Consumer<QueueView> next) {
    exchange.enter(_ -> exchange.confirmBoth(next));
  }

  /** All that a listing shows of a live message, but for what only its body says. */
  Reply.Listed describe(QueueView view, Stores.Entry entry, Message.State state) {
    var record = record(view, entry.sequence(), entry.tag());
    long hiddenMillis =
        switch (state) {
          case VISIBLE -> 0;
          case IN_FLIGHT -> record.isLeased() ? record.untilMillis() - stores.stateMillis() : 0;
          case DELAYED -> delayLeftMillis(entry.timeMillis(), entry.tag());
        };
    return new Reply.Listed(
        entry.sequence(),
        state,
        Math.max(0, hiddenMillis),
        record.allReceives(),
        Envelope.payloadBytes(entry.tag(), entry.bodyBytes()),
        null);
  }

  private MessageRecord record(QueueView view, long sequence, long tag) {
    var record = new MessageRecord();
    boolean found = !view.isUntouched(sequence) && stores.read(view.subject(), sequence, record);
    return found && !record.isFinished() ? record : record.clear(tag);
  }

  private long delayLeftMillis(long timeMillis, long tag) {
    var sleep = stores.stream().sleep();
    return SleepTag.isAsleep(tag)
        ? sleep.dueMillis(timeMillis, tag) - sleep.nowMillis()
        : timeMillis + Tag.delayMillis(tag) - stores.streamMillis();
  }

  private final class Page implements Stream.Visitor {
    private final QueueView view;
    private final int max;
    private final List<Reply.Listed> listed = new ArrayList<>();
    private final List<Stores.Entry> deadLetters = new ArrayList<>();
    private final long lastSequence;
    private long deadLetterBytes;
    private int steps;
    private long resumeAfter;

    Page(QueueView view, int max) {
      this.view = view;
      this.max = max;
      lastSequence = view.lastSequence();
    }

    @Override
    public boolean visit(long sequence, long timeMillis, long tag, int bodyBytes) {
      var state = view.stateOf(sequence);
      boolean full = listed.size() == max || deadLetterBytes >= MAX_LISTING_BYTES;
      if (++steps > MAX_STEPS || (state != null && full)) {
        resumeAfter = sequence - 1;
        return false;
      }
      if (state == null) return true;
      var entry = new Stores.Entry(sequence, timeMillis, tag, bodyBytes);
      listed.add(describe(view, entry, state));
      if (Tag.isDeadLetter(tag)) {
        deadLetters.add(entry);
        deadLetterBytes += bodyBytes;
      }
      return true;
    }

    boolean reaches(long sequence) {
      return resumeAfter == 0 || sequence <= resumeAfter;
    }

    /** A dead letter's ID is in its body. Only one that is lost for good must do without it. */
    boolean canNameAll(List<@Nullable Bytes> bodies) {
      for (int i = 0; i < bodies.size(); i++) {
        if (bodies.get(i) == null
            && !stores.stream().isLost(view.subject(), deadLetters.get(i).sequence())) return false;
      }
      return true;
    }

    /** Takes the bodies of the page's dead letters. One without is listed under its own number. */
    Reply.Listing open(List<@Nullable Bytes> bodies, Set<Long> leftOut) {
      var envelopes = envelopes(deadLetters, bodies);
      listed.replaceAll(each -> {
        var envelope = envelopes.get(each.sequence());
        return envelope == null
            ? each
            : each.from(
                envelope.origin(), envelope.untaggedReceives(), envelope.payload().length());
      });
      listed.removeIf(each -> leftOut.contains(each.sequence()));
      return new Reply.Listing(listed, resumeAfter, lastSequence);
    }
  }
}
