package com.tidewell.tideq.cluster.routing;

import com.google.common.reflect.Reflection;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.CallHead;
import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.CatalogSizes;
import com.tidewell.tideq.cluster.placement.Cells;
import com.tidewell.tideq.queue.Engine;
import com.tidewell.tideq.queue.OldWork;
import com.tidewell.tideq.queue.Responder;
import com.tidewell.tideq.queue.history.History;
import com.tidewell.tideq.queue.metrics.Census;
import com.tidewell.tideq.queue.recovery.Discarded;
import com.tidewell.tideq.queue.recovery.Reconciler;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.raft.ReplicaStatus;
import com.tidewell.tideq.simkit.SimNetwork;
import com.tidewell.tideq.simkit.SimProcess;
import com.tidewell.tideq.simkit.Simulation;
import com.tidewell.tideq.simkit.TrustingGreeter;
import com.tidewell.tideq.stream.Stream;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Real routers on nodes 1 and 2 and a real {@link ShardHost} on node 3, before a model of an
 * engine: a call costs its loop 100 microseconds, and is answered after a fixed delay. A second
 * shard has no leader. A call that finds all of its flow's connections busy waits at the client.
 */
final class LoadModel {
  static final int CAPACITY = 10_000;
  static final int LEADER = 3;
  static final int ROOM_BYTES = 3 << 20;

  private static final long REQUEST_BYTES = 256 << 20;
  private static final long EMPTY_SUBJECT = 2;
  private static final long BACKLOG_BYTES = 16 << 20;
  private static final int PINNED_OVERHEAD_BYTES = 4 << 10;

  /** Here a turn itself costs nothing. Real nodes need 6 ms, and are slower by that. */
  private static final long FULL_TURN_MICROS = 1_000;

  /** As on a real node. */
  private static final double LOAD_SMOOTHING_MILLIS = 400;

  /** What becomes of a flow's calls at their shard. */
  enum Kind {
    SEND,
    DELETE,
    /** A long poll that finds a message at once. */
    POLL,
    /** A long poll that finds nothing. */
    PARKED,
    /** Its shard has no majority. */
    STUCK
  }

  record Host(SimProcess process, Loop loop, Router router, FlowControl flow) {}

  final Simulation simulation = new Simulation(1);
  final SimNetwork network = new SimNetwork(simulation);

  /** The delay that no load changes, such as a disk's. */
  long floorMillis = 3;

  /** A further delay for some of the calls, as when one follower's links are slow. */
  long lateMillis;

  int latePercent;
  boolean stalled;

  /** Whether the stream takes sends, as it does not while its disk is behind. */
  boolean takesSends = true;

  int servedPerMillis = CAPACITY / 1000;

  /** How many attempts the engine has been given. */
  long handled;

  private final List<Host> hosts = new ArrayList<>();
  private final List<Flow> flows = new ArrayList<>();
  private final ArrayDeque<Runnable> queued = new ArrayDeque<>();

  /** Each flow as many times as its weight. */
  private final List<Flow> closedLoop = new ArrayList<>();

  private int closedWindow;
  private long pendingBytes;
  private double load;
  private double unreportedMillis;
  private long millisInLine;

  LoadModel() {
    network.setWeather(new SimNetwork.Weather(50, 100, 0, 0, 0, 0));
    for (int id = 1; id <= LEADER; id++) hosts.add(boot(id));
    simulation.runFor(10);
  }

  Host host(int id) {
    return hosts.get(id - 1);
  }

  /** Kills a gateway, and starts it again with all its flows' connections closed. */
  void restart(int id) {
    host(id).process.kill();
    hosts.set(id - 1, boot(id));
    for (var flow : flows) if (flow.via == id) flow.open = 0;
  }

  Flow flow(int account, Kind kind, int perSecond) {
    var flow = new Flow(account, kind, perSecond);
    flows.add(flow);
    return flow;
  }

  /** One program that keeps so many sends under way, for tenants that it picks by their weights. */
  List<Flow> closedLoop(int window, int... weights) {
    var members = new ArrayList<Flow>();
    for (int i = 0; i < weights.length; i++) {
      var member = flow(100 + i, Kind.SEND, 0);
      members.add(member);
      for (int n = 0; n < weights[i]; n++) closedLoop.add(member);
    }
    closedWindow = window;
    return members;
  }

  /** Runs, and counts only this time. */
  void measure(int seconds) {
    for (var flow : flows) {
      flow.latencies.clear();
      flow.refused = 0;
    }
    runFor(1000L * seconds);
  }

  void runFor(long millis) {
    for (long step = 0; step < millis; step++) {
      int open = closedLoop.stream().distinct().mapToInt(flow -> flow.open).sum();
      for (int i = open; i < closedWindow; i++)
        closedLoop.get(simulation.random().nextInt(closedLoop.size())).thousandths += 1000;
      for (var flow : flows) flow.step();
      host(LEADER).loop.execute(this::serve);
      simulation.runFor(1);
      reportLoad();
      millisInLine += total(stats -> stats.line(LineName.TURN).depth());
    }
  }

  /** Over all nodes. */
  long total(ToLongFunction<FlowControl.Stats> figure) {
    return hosts.stream().map(host -> host.flow.stats()).mapToLong(figure).sum();
  }

  /** How long all calls together have waited for a turn. */
  long millisInLine() {
    return millisInLine;
  }

  /** Grows whenever a call waits, for credit or for a turn. */
  long waited() {
    return total(stats -> stats.line(LineName.CREDIT).waited()) + millisInLine;
  }

  private void serve() {
    var leader = host(LEADER);
    while (!stalled && !queued.isEmpty()) {
      leader.process.spend(1_000 / servedPerMillis);
      unreportedMillis += 1.0 / servedPerMillis;
      long doneMillis = (leader.process.freeAtMicros() - simulation.nowMicros()) / 1_000;
      boolean late = latePercent > 0 && simulation.random().nextInt(100) < latePercent;
      leader.loop.schedule(doneMillis + floorMillis + (late ? lateMillis : 0), queued.remove());
    }
  }

  private void reportLoad() {
    var leader = host(LEADER).process;
    double busy = Math.min(1, unreportedMillis);
    unreportedMillis -= busy;
    load += (busy - load) / LOAD_SMOOTHING_MILLIS;
    leader.setLoad(load);
  }

  private Host boot(int id) {
    var process = new SimProcess(simulation);
    process.setFullTurn(FULL_TURN_MICROS);
    var loop = process.newLoop();
    var peers = network.join(id, process, new TrustingGreeter()).peers(loop);
    var founders =
        IntStream.rangeClosed(1, LEADER)
            .mapToObj(each ->
                new Member(each, "peer" + each, "http://node" + each, "", "", Member.Role.ACTIVE))
            .toList();
    var catalog =
        new Catalog(
            loop,
            peers,
            founders,
            List.of(),
            2,
            Cells.UNBOUNDED,
            CatalogSizes.of(1 << 30, 1 << 20, 1 << 16),
            new ClusterVersion(ClusterVersion.CURRENT));
    var flow = new FlowControl(ROOM_BYTES, BACKLOG_BYTES);
    var transport = new ShardTransport(0, loop, peers, flow, 1 << 20);
    var router =
        new Router(transport, catalog.topology(), catalog.revocations(), new Budget(REQUEST_BYTES));
    loop.execute(router::start);
    if (id == LEADER) {
      var host =
          new ShardHost(
              0,
              transport,
              new ModelEngine(),
              streamWithNoNotes(),
              leader(),
              catalog.revocations());
      loop.execute(host::start);
    }
    return new Host(process, loop, router, flow);
  }

  private static Replica<?> leader() {
    return Reflection.newProxy(
        Replica.class,
        (_, method, _) ->
            switch (method.getName()) {
              case "isLeader" -> true;
              case "version" -> new ClusterVersion(ClusterVersion.CURRENT);
              case "leader" -> LEADER;
              case "status" ->
                  new ReplicaStatus(LEADER, 1, 0, 0, 0, 0, false, List.of(), List.of());
              default -> null;
            });
  }

  private final class ModelEngine implements Engine {
    private static final Encodable DONE = new Reply.Done();

    private final CallHead head = new CallHead();

    @Override
    public void lossesChanged() {}

    @Override
    public @Nullable Pending handle(
        long subject, long version, long stream, long state, Decoder call, Responder responder) {
      handled++;
      int bytes = head.peek(call).kind().hasPayload() ? call.remaining() : 0;
      if (!hasRoom(false, bytes)) {
        responder.reply(new Reply.Refused(Refusal.OVERLOADED));
        return null;
      }
      if (subject == EMPTY_SUBJECT)
        return host(LEADER).loop.schedule(head.waitMillis(), () -> responder.reply(DONE))::cancel;
      pendingBytes += bytes;
      boolean[] isCancelled = {false};
      queued.add(() -> {
        pendingBytes -= bytes;
        if (!isCancelled[0]) responder.reply(DONE);
      });
      serve();
      return () -> isCancelled[0] = true;
    }

    @Override
    public boolean hasRoom(boolean isReceive, int payloadBytes) {
      return payloadBytes == 0 || (takesSends && pendingBytes < ROOM_BYTES);
    }

    @Override
    public boolean leadsStream() {
      return true;
    }

    @Override
    public long streamMillis() {
      return simulation.nowMillis();
    }

    @Override
    public long stateMillis() {
      return simulation.nowMillis();
    }

    @Override
    public boolean lacksAKey() {
      return false;
    }

    @Override
    public boolean isRecovering() {
      return false;
    }

    @Override
    public Reconciler reconciler() {
      throw new UnsupportedOperationException();
    }

    @Override
    public OldWork oldWork() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void discard(long subject, List<Long> sequences, Consumer<Discarded> done) {
      throw new UnsupportedOperationException();
    }

    @Override
    public History history() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void sample() {}

    @Override
    public void census(Consumer<Census> done) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
  }

  /** Calls of one tenant at a steady rate, and what became of them since the last measurement. */
  final class Flow {
    int perSecond;
    int via = 1;
    int bodyBytes = 200;
    int connections = Integer.MAX_VALUE;
    int refused;

    private final int account;
    private final Kind kind;
    private final LongArrayList latencies = new LongArrayList();
    private long thousandths;
    private int open;

    private Flow(int account, Kind kind, int perSecond) {
      this.account = account;
      this.kind = kind;
      this.perSecond = perSecond;
    }

    int done() {
      return latencies.size();
    }

    /** The calls that are due and have found no connection. */
    long backlog() {
      return thousandths / 1000;
    }

    /** Its client gives those up. */
    void dropBacklog() {
      thousandths = 0;
    }

    long p99Millis() {
      return latencies.longStream().sorted().skip(done() * 99L / 100).findFirst().orElseThrow();
    }

    private void step() {
      thousandths += perSecond;
      int due = (int) Math.min(backlog(), Math.max(0, connections - open));
      if (due == 0) return;
      thousandths -= 1000L * due;
      open += due;
      var host = host(via);
      host.loop.execute(() -> {
        for (int i = 0; i < due; i++) {
          var context = new Context(simulation.nowMillis(), host.loop.clusterClock().nowMillis());
          host.router.call(
              kind == Kind.STUCK ? 1 : 0,
              kind == Kind.PARKED ? EMPTY_SUBJECT : 1,
              1,
              newCall(),
              context);
        }
      });
    }

    private Call<?> newCall() {
      return switch (kind) {
        case SEND, STUCK ->
            new Call.Send(
                List.of(
                    new Call.Outgoing(new DedupKey(1, 1, 0), 0, Bytes.wrap(new byte[bodyBytes]))));
        case DELETE -> new Call.Delete(List.of(new Receipt(1, 1)));
        case POLL, PARKED -> new Call.Receive(1, 30, 20_000, simulation.random().nextLong(), false);
      };
    }

    private final class Context extends TenantCall {
      private final long startMillis;

      Context(long startMillis, long arrivedMillis) {
        super(account, arrivedMillis, (long) PINNED_OVERHEAD_BYTES + bodyBytes);
        this.startMillis = startMillis;
      }

      @Override
      public void replied(Decoder reply) {
        open--;
        latencies.add(simulation.nowMillis() - startMillis);
      }

      @Override
      public void refused(Refusal refusal, boolean inDoubt) {
        open--;
        refused++;
      }
    }
  }

  private static Stream streamWithNoNotes() {
    return Reflection.newProxy(Stream.class, (_, _, _) -> false);
  }
}
