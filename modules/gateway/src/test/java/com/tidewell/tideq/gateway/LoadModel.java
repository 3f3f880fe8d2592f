package com.tidewell.tideq.gateway;

import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.api.Quotas;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.gateway.http.ConnectionCount;
import com.tidewell.tideq.gateway.tenancy.Applicant;
import com.tidewell.tideq.gateway.tenancy.Callers;
import com.tidewell.tideq.gateway.tenancy.Gate;
import com.tidewell.tideq.gateway.tenancy.Pass;
import com.tidewell.tideq.gateway.tenancy.Usage;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * A real {@link Gate} before a model of the cluster: one queue that serves ten calls a millisecond,
 * then a fixed delay. A call that finds all of its flow's connections busy waits at the client.
 */
final class LoadModel {
  static final int CAPACITY = 10_000;

  final ManualLoop loop = new ManualLoop();

  final FakeActivity activity = new FakeActivity(loop);

  /** The delay that no load changes, such as a disk's. */
  long floorMillis = 3;

  /** A further delay for some of the calls, as when one node's links are slow. */
  long lateMillis;

  int latePercent;
  boolean stalled;
  int servedPerMillis = CAPACITY / 1000;

  private final FakeTenants tenants = new FakeTenants();
  private final Usage usage = new Usage(16 << 20);
  private final Callers callers = new Callers(tenants, TestNode.SECRET, usage);
  private final Gate gate = new Gate(loop, callers, usage, activity);
  private final List<Flow> flows = new ArrayList<>();
  private final ArrayDeque<Runnable> queued = new ArrayDeque<>();

  /** What becomes of a flow's calls once they are admitted. */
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

  /** Calls of one tenant at a steady rate, and what became of them since the last reset. */
  static final class Flow {
    final List<Long> latencies = new ArrayList<>();
    int perSecond;
    int bodyBytes = 200;
    int connections = Integer.MAX_VALUE;
    int refused;
    int admitted;
    long longestWaitMillis;

    private final String keyId;
    private final Kind kind;
    private long thousandths;
    private int open;

    private Flow(String keyId, Kind kind, int perSecond) {
      this.keyId = keyId;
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

    long p99Millis() {
      return latencies.stream().sorted().toList().get(done() * 99 / 100);
    }
  }

  Flow flow(int account, Kind kind, int perSecond) {
    var key = keyOf(account);
    tenants.put(key, Scope.ALL);
    var flow = new Flow(key.id(), kind, perSecond);
    flows.add(flow);
    return flow;
  }

  void limitConnections(int account, int connections) {
    tenants.change(keyOf(account), tenant -> tenant.with(new Quotas(1_000_000, connections, 1, 0)));
  }

  /** Runs, and counts only this time. */
  void measure(int seconds) {
    for (var flow : flows) {
      flow.latencies.clear();
      flow.refused = 0;
      flow.admitted = 0;
      flow.longestWaitMillis = 0;
    }
    runFor(1000L * seconds);
  }

  void runFor(long millis) {
    for (long step = 0; step < millis; step++) {
      for (var flow : flows) {
        flow.thousandths += flow.perSecond;
        while (flow.backlog() > 0 && flow.open < flow.connections) {
          flow.thousandths -= 1000;
          flow.open++;
          gate.arrive(
              callers.known(flow.keyId), new Pass(gate, new Arrival(flow, loop.nowMillis())));
        }
      }
      for (int i = 0; i < servedPerMillis && !stalled && !queued.isEmpty(); i++) {
        boolean late = loop.random().nextInt(100) < latePercent;
        loop.schedule(floorMillis + (late ? lateMillis : 0), queued.remove());
      }
      loop.runFor(1);
    }
  }

  private static AccessKey keyOf(int account) {
    return new AccessKey("KEY" + account, "secret", account);
  }

  private final class Arrival implements Applicant {
    private final Flow flow;
    private final long atMillis;

    Arrival(Flow flow, long atMillis) {
      this.flow = flow;
      this.atMillis = atMillis;
    }

    @Override
    public void admit(Pass pass) {
      flow.admitted++;
      flow.longestWaitMillis = Math.max(flow.longestWaitMillis, loop.nowMillis() - atMillis);
      pass.reachesShard();
      switch (flow.kind) {
        case PARKED -> {
          pass.parks();
          loop.schedule(20_000, () -> pass.end(true));
        }
        case STUCK -> loop.schedule(10_000, () -> pass.end(false));
        default -> {
          if (flow.kind == Kind.POLL) pass.parks();
          queued.add(() -> {
            flow.open--;
            flow.latencies.add(loop.nowMillis() - atMillis);
            pass.end(true);
          });
        }
      }
    }

    @Override
    public int bodyBytes() {
      return flow.bodyBytes;
    }

    @Override
    public boolean looksLikeSend() {
      return flow.kind == Kind.SEND || flow.kind == Kind.STUCK;
    }

    @Override
    public boolean isAbandoned() {
      return false;
    }

    @Override
    public void countConnection(ConnectionCount open, int max) {}

    @Override
    public void discardBody() {}

    @Override
    public void refuse(SqsException reason) {
      flow.open--;
      flow.refused++;
    }
  }
}
