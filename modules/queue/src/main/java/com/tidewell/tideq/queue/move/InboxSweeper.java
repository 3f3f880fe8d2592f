package com.tidewell.tideq.queue.move;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.ShardExchange;
import com.tidewell.tideq.queue.recovery.StrandedLease;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.store.Tag;
import com.tidewell.tideq.stream.Inbox;
import com.tidewell.tideq.stream.Inbox.Channel;
import com.tidewell.tideq.stream.StreamOutcome;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Removes the rows of the stream's {@link Inbox} that their sources can no longer need. While there
 * are any, the leader asks each source once a minute. See {@link Mover} for the invariant.
 */
public final class InboxSweeper {
  private static final long PASS_PAUSE_MILLIS = 60_000;
  private static final Reply.Owed UNKNOWN = new Reply.Owed(List.of(), false);

  private final Shard shard;
  private final Stores stores;
  private boolean running;

  /** Whether a row has been seen or added since the last pass began. */
  private boolean hasRows;

  /** The queues that each topic's shard may send a tail, in this pass and in the one before. */
  private Map<Integer, Reply.Owed> tails = new HashMap<>();

  private Map<Integer, Reply.Owed> formerTails = new HashMap<>();

  public InboxSweeper(Shard shard) {
    this.shard = shard;
    stores = shard.stores();
  }

  /** There may be rows. */
  public void notice() {
    hasRows = true;
    if (running) return;
    running = true;
    stores
        .loop()
        .schedule(
            PASS_PAUSE_MILLIS,
            () -> {
              hasRows = false;
              formerTails = tails;
              tails = new HashMap<>();
              visitAfter(Channel.FIRST);
            });
  }

  /**
   * The source's side. Under its floor only pinned records can change, so once every replica has
   * that floor, no loss can bring back a message before the first of those. But {@code
   * StrandedLeases} resume moves under old numbers, so there is no floor while there may be any.
   *
   * <p>A row also stands in for the one before it, as the proof that an earlier queue's copy is
   * stale. So it stays while this shard's stream could lose that, or has and a copy may turn up.
   */
  public void findFloor(ShardExchange exchange) {
    if (!exchange.isLoaded()) return;
    var view = shard.views().get(exchange.subject());
    boolean mayResume = mayResume(exchange.subject());
    long last = view == null || mayResume ? 0 : Math.min(view.floor(), view.nextKeptBody(1) - 1);
    long number = last == 0 ? 0 : stores.stream().serial(exchange.subject(), last);
    long losses = stores.stream().replica().lossesAccepted();
    if (number == 0) exchange.answer(new Reply.MoveFloor(0, losses));
    else
      stores.awaitLevel(level -> exchange.answer(new Reply.MoveFloor(level ? number : 0, losses)));
  }

  private boolean mayResume(long subject) {
    return !shard.recall().hasEnded() || StrandedLease.isAnyIn(stores, subject);
  }

  private void visitAfter(Channel previous) {
    var rows = shard.leads() ? inbox().rowsAfter(previous, Long.MAX_VALUE, 1) : null;
    if (rows == null || rows.isEmpty()) {
      running = false;
      if (hasRows && shard.leads()) notice();
      return;
    }
    hasRows = true;
    var channel = rows.getFirst().channel();
    if (Tag.isCopy(rows.getFirst().tag())) {
      visitCopies(channel, rows.getFirst().number());
      return;
    }
    shard
        .courier()
        .call(
            new Part(channel.group(), channel.source()),
            new Call.FindMoveFloor(),
            reply -> {
              if (reply instanceof Reply.MoveFloor floor)
                forget(channel, rows.getFirst().number(), floor);
              else visitAfter(new Channel(channel.group(), Long.MAX_VALUE, Long.MAX_VALUE));
            });
  }

  /**
   * Copies' rows serve this shard's recall, or stop what a lagging replica of their topic may hold.
   * If a loss has committed that, they stay until it has come, however long its queue is on hold.
   */
  private void visitCopies(Channel channel, long first) {
    int topicShard = channel.group();
    var now = tails.get(topicShard);
    if (now == null) {
      askForTails(
          new Part(topicShard, 0),
          shard.part(channel.subject()).shard(),
          reply -> {
            tails.put(topicShard, reply instanceof Reply.Owed owed ? owed : UNKNOWN);
            visitCopies(channel, first);
          });
      return;
    }
    boolean haveServed =
        rulesOut(now, channel)
            && rulesOut(formerTails.getOrDefault(topicShard, UNKNOWN), channel)
            && shard.leads()
            && !mayResume(channel.subject());
    forget(channel, first, new Reply.MoveFloor(haveServed ? Long.MAX_VALUE : 0, 0));
  }

  /** Only the leader of a level shard knows all that its replicas hold. */
  private void askForTails(Part topics, int ownShard, Consumer<Reply> done) {
    var courier = shard.courier();
    courier.call(
        topics,
        new Call.CheckLevel(),
        level -> {
          if (level instanceof Reply.Done) courier.call(topics, new Call.ListTails(ownShard), done);
          else done.accept(level);
        });
  }

  private static boolean rulesOut(Reply.Owed tails, Channel channel) {
    return tails.isWhole() && !tails.subjects().contains(channel.subject());
  }

  private void forget(Channel channel, long first, Reply.MoveFloor floor) {
    long last =
        first > floor.number() || !shard.leads()
            ? 0
            : inbox().rowsAfter(channel, first - 1, Inbox.MOST_FORGOTTEN).stream()
                .filter(row -> row.channel().equals(channel) && row.number() <= floor.number())
                .mapToLong(Inbox.Row::number)
                .max()
                .orElse(0);
    if (last == 0) {
      stores.loop().execute(() -> visitAfter(channel));
      return;
    }
    inbox()
        .forget(
            channel,
            floor.losses(),
            first,
            last,
            outcome -> {
              if (outcome instanceof StreamOutcome.Done)
                stores.loop().inBackground(() -> forget(channel, last + 1, floor));
              else visitAfter(channel);
            });
  }

  private Inbox inbox() {
    return stores.stream().inbox();
  }
}
