package com.tidewell.tideq.gateway.http;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.CallLimits;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Pool;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/**
 * The client connections of one loop.
 *
 * <p>A request may have waited in a socket while this process was paused or its machine suspended,
 * and be older than the dedup key of its own retry. So a request counts as having arrived when the
 * sockets were last known to be empty. After a long pause all connections are closed unread too,
 * since a sender's kernel may still be repeating what it could not deliver.
 */
public final class Connections {
  private static final long SWEEP_MILLIS = 1_000;

  /** Time enough to drain the kernel's backlog of connections. */
  private static final long TURN_AWAY_MILLIS = 1_000;

  /** Moving more idle connections at once would hold the loop up. */
  private static final int MOVES_PER_SWEEP = 1_000;

  /** By then a load balancer's checks have shown it that the node is stopping. */
  private static final long NOTICE_MILLIS = 4_000;

  /** After so long with no answer, nobody is likely to be about to call. */
  private static final long QUIET_MILLIS = 200;

  /** About the most that a spare slot and its attachment keep. */
  private static final int SLOT_BYTES = 4 << 10;

  private static final int SPARE_FRAMINGS = 16;

  private final Loop loop;
  private final ConnectionBudget footprints;
  private final LoopBudget budget;
  private final ArrayPool arrays;
  private final HttpService service;
  private final ResponseEncoder encoder;
  private final HeadParser parser = new HeadParser();
  private final RequestFields fields = new RequestFields();
  private final SocketBuffers buffers = new SocketBuffers();
  private final SlotPool<HttpCall> slots;
  private final Pool<BodyFraming> framings = new Pool<>(SPARE_FRAMINGS, BodyFraming::new);

  private final Evictions open = new Evictions();

  private final int maxHeldStreams;
  private int heldStreams;

  private long awakeMillis;

  /** The last of the clock's disagreements that has been acted on, or else the start. */
  private long settledMillis;

  private boolean turnIsTimed;
  private final Runnable endTurn = this::endTurn;

  /** All that had arrived by then has been read, or waits its turn with an earlier time. */
  private long drainedMillis;

  /** The next such time, once the loop has run for long enough after it. */
  private long drainingMillis;

  private long answeredMillis = Long.MIN_VALUE / 2;
  private boolean isStopping;
  private @Nullable Runnable whenEmpty;
  private long turnAwayUntilMillis = Long.MIN_VALUE;

  /** The first budget is for calls, and the second for the connections themselves. */
  public Connections(
      Loop loop,
      MemoryBudget budget,
      ConnectionBudget footprints,
      AnswerBudget answers,
      HttpService service) {
    this.footprints = footprints;
    this.loop = loop;
    this.budget = new LoopBudget(budget, answers);
    arrays = new ArrayPool(budget.spareBytes());
    slots =
        new SlotPool<>(
            (int) (budget.spareBytes() / SLOT_BYTES),
            () -> new HttpCall(this),
            HttpCall::prefetchSpare);
    maxHeldStreams = (int) (budget.spareBytes() / SLOT_BYTES);
    this.service = service;
    encoder = new ResponseEncoder(loop, arrays);
    awakeMillis = loop.clusterClock().nowMillis();
    settledMillis = awakeMillis;
    drainedMillis = awakeMillis;
    drainingMillis = awakeMillis;
    sweepLater();
    footprints.add(new Share());
  }

  public void accept(Channel channel, Runnable moveAway) {
    admit(new Http1Connection(this, channel, moveAway));
  }

  void admit(Connection connection) {
    if (nowMillis() < turnAwayUntilMillis || !makeRoom(connection.footprintBytes())) {
      connection.close();
    } else {
      open.add(connection);
      connection.start();
    }
  }

  /**
   * Begins a stop. The task runs once the calls that are open now have ended, and clients have left
   * or have had their notice.
   */
  public void letClientsLeave(Runnable done) {
    isStopping = true;
    awaitLeaving(nowMillis(), done);
  }

  private void awaitLeaving(long sinceMillis, Runnable done) {
    long now = nowMillis();
    boolean mayCall = now - answeredMillis < QUIET_MILLIS && now - sinceMillis < NOTICE_MILLIS;
    if (mayCall || open.all().stream().anyMatch(each -> each.isServingSince(sinceMillis)))
      loop.schedule(QUIET_MILLIS, () -> awaitLeaving(sinceMillis, done));
    else done.run();
  }

  /** Connections take no call beyond their next. The task runs once none is left. */
  public void windDown(Runnable done) {
    whenEmpty = done;
    if (open.isEmpty()) done.run();
    open.all().forEach(Connection::retire);
  }

  /** Takes a connection that has just been answered, and so is likely to bring more work. */
  void considerMoving(Connection connection) {
    if (belongsHere(connection)) return;
    // As a task of its own, since the answer may have come in the middle of a read.
    loop.execute(connection::move);
  }

  boolean isStopping() {
    return isStopping;
  }

  /** Takes the start of a call that is being answered. Says whether its connection may go on. */
  boolean keepsOpen(long sinceMillis) {
    answeredMillis = awakeMillis;
    return whenEmpty == null
        && !(isStopping && awakeMillis - sinceMillis >= Connection.LINGER_MILLIS);
  }

  /** Reads the cluster clock, and closes every connection if there may have been a pause. */
  long nowMillis() {
    long now = loop.clusterClock().nowMillis();
    long disagreement = loop.clusterClock().disagreementMillis();
    boolean paused = now - awakeMillis > CallLimits.PATIENCE_MILLIS || disagreement > settledMillis;
    settledMillis = Math.max(settledMillis, disagreement);
    awakeMillis = now;
    if (paused) {
      turnAwayUntilMillis = now + TURN_AWAY_MILLIS;
      open.all().forEach(Connection::close);
    }
    return now;
  }

  /** As {@link #nowMillis}, but it reads the clock only once a turn. */
  long turnMillis() {
    if (turnIsTimed) return awakeMillis;
    turnIsTimed = true;
    loop.afterTurn(endTurn);
    return nowMillis();
  }

  /** The last reading of that clock. Unlike a new one, it closes nothing. */
  long lastMillis() {
    return awakeMillis;
  }

  /** The earliest that a request which is noticed now can have arrived, by the cluster clock. */
  long earliestArrivalMillis() {
    return drainedMillis;
  }

  /** Safe for any thread. */
  void execute(Runnable task) {
    loop.execute(task);
  }

  void afterTurn(Runnable task) {
    loop.afterTurn(task);
  }

  /** A stream has no connection of its own that would bound the answers that are held back. */
  boolean tryHoldStream() {
    if (heldStreams == maxHeldStreams) return false;
    heldStreams++;
    return true;
  }

  void releaseHeldStream() {
    heldStreams--;
  }

  HttpService service() {
    return service;
  }

  LoopBudget budget() {
    return budget;
  }

  ArrayPool arrays() {
    return arrays;
  }

  SlotPool<HttpCall> slots() {
    return slots;
  }

  Pool<BodyFraming> framings() {
    return framings;
  }

  SocketBuffers buffers() {
    return buffers;
  }

  HeadParser parser() {
    return parser;
  }

  RequestFields fields() {
    return fields;
  }

  ResponseEncoder encoder() {
    return encoder;
  }

  /** Takes an open connection that has carried its first signed call. */
  void trust(Connection connection) {
    open.promote(connection);
  }

  void forget(Connection connection) {
    uncount(connection);
    if (whenEmpty != null && open.isEmpty()) whenEmpty.run();
  }

  private void uncount(Connection connection) {
    if (open.remove(connection)) footprints.release(connection.footprintBytes());
  }

  private void endTurn() {
    turnIsTimed = false;
  }

  boolean belongsHere(Connection connection) {
    return loop.keepsClient(connection.channelHash());
  }

  private boolean makeRoom(int bytes) {
    if (footprints.tryHold(bytes) || footprints.tryBorrow(bytes, open.unsigned())) return true;
    if (!evict()) {
      footprints.reportShortage();
      return false;
    }
    footprints.hold(bytes);
    return true;
  }

  @CanIgnoreReturnValue
  private boolean evict() {
    var evicted = open.pick(awakeMillis);
    if (evicted == null) return false;
    uncount(evicted);
    open.dismiss(evicted, awakeMillis);
    return true;
  }

  private void sweep() {
    long now = nowMillis();
    drainedMillis = drainingMillis;
    drainingMillis = now;
    open.all().forEach(connection -> connection.expire(now));
    open.closeUnusedLeavers(now);
    open.all().stream()
        .filter(connection -> connection.isIdle() && !belongsHere(connection))
        .limit(MOVES_PER_SWEEP)
        .toList()
        .forEach(Connection::move);
    sweepLater();
  }

  /** A sweep that a pause has made late must not be followed at once by the next. */
  private void sweepLater() {
    loop.onBeatAfter(SWEEP_MILLIS * 3 / 4, SWEEP_MILLIS, this::sweep);
  }

  private final class Share implements ConnectionBudget.Holder {
    @Override
    public int unsigned() {
      return open.unsigned();
    }

    @Override
    public void evictSoon() {
      loop.execute(Connections.this::evict);
    }

    @Override
    public void repaySoon() {
      loop.execute(() -> {
        boolean evicted = true;
        while (evicted && footprints.isOverdrawn()) evicted = evict();
      });
    }
  }
}
