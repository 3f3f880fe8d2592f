package com.tidewell.tideq.queue;

import com.google.common.reflect.Reflection;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.queue.support.ViewCaps;
import com.tidewell.tideq.queue.topic.Hold;
import com.tidewell.tideq.queue.view.QueueMemory;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.raft.SimulatedNodes;
import com.tidewell.tideq.simkit.Simulation;
import com.tidewell.tideq.state.ReplicatedStateStore;
import com.tidewell.tideq.state.StateStore;
import com.tidewell.tideq.stream.ReplicatedStream;
import com.tidewell.tideq.stream.Stream;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Two shards on three simulated nodes, and a router that repeats a call until it is answered. */
public final class SimulatedShards {
  public static final Rules STANDARD = new Rules(false, 345_600, 2_000_000, null);
  public static final Rules FIFO = new Rules(true, 345_600, 2_000_000, null);

  public final FakeSubscribers subscribers = new FakeSubscribers();

  /** Subjects that an earlier release has closed after a loss. */
  public final Set<Long> awaitingCopy = new HashSet<>();

  public final Set<Long> suspendedQueues = new HashSet<>();
  public boolean isBackedUp;
  private final Engine.Names noNames =
      new Engine.Names() {
        @Override
        public boolean isBackedUp() {
          return isBackedUp;
        }

        @Override
        public Hold holdOn(long topic, long queue) {
          return suspendedQueues.contains(queue) ? Hold.SUSPENDED : Hold.NONE;
        }

        @Override
        public FakeSubscribers subscribers() {
          return subscribers;
        }

        @Override
        public int shards() {
          return 2;
        }

        @Override
        public boolean isGone(long subject) {
          return false;
        }

        @Override
        public String nameOf(long subject) {
          return "";
        }

        @Override
        public List<Part> partsOf(long subject) {
          return List.of();
        }

        @Override
        public Part successorOf(Part part, String name, long neighbour) {
          return successors.getOrDefault(part, part);
        }

        @Override
        public void findDeadLetterTarget(long subject, Consumer<@Nullable Part> done) {
          done.accept(Part.NOWHERE);
        }

        @Override
        public boolean awaitsCopy(int shard, long subject) {
          return awaitingCopy.contains(subject);
        }

        @Override
        public List<Long> heirsOf(long subject) {
          return List.of();
        }

        @Override
        public boolean isRefilled(long subject) {
          return false;
        }

        @Override
        public boolean hasLossAfter(int shard, long version) {
          return false;
        }

        @Override
        public long latestLoss(int shard) {
          return 0;
        }
      };

  private static final long ATTEMPT_MILLIS = 3000;
  private static final long RETRY_MILLIS = 20;

  /** {@code drop} ends the replica and deletes its data, as the end of a shard's move does. */
  public record Local(Loop loop, Stream stream, StateStore state, Engine engine, Runnable drop) {}

  public final SimulatedNodes<List<Local>> nodes;
  public final Simulation simulation;

  /** Whether moves fail to reach their target, and whether the target's replies are lost. */
  public boolean aGoodCopyIsAway;

  public boolean courierIsCut;

  public boolean courierLosesReplies;

  /** The same for calls that carry messages, while questions are answered. */
  public boolean losesRepliesToMoves;

  /** The shards that refuse moves for lack of room, and how many messages they have refused. */
  public final Set<Integer> fullShards = new HashSet<>();

  public int refusedMoves;

  /** A batch with more moves is refused as too large for its target's log. */
  public int largestBatch = Integer.MAX_VALUE;

  /** Calls that the network holds up. Their callers give up. */
  public Predicate<Call<?>> holdsUp = _ -> false;

  /** Calls whose replies the network holds up, while their callers wait. */
  public Predicate<Call<?>> holdsUpReplyTo = _ -> false;

  /** Each lets one of those go on. */
  public final List<Runnable> heldUp = new ArrayList<>();

  /** How long a call to another shard is under way. */
  public long courierDelayMillis;

  /** Sequence numbers that the engines of shard 0 cannot read, from their next start on. */
  public final Set<Long> unreadable = new HashSet<>();

  /** How long the engines of shard 0 take to read a body, from their next start on. */
  public long coldReadMillis;

  /** How many such reads are under way, and the most that ever were. */
  public int coldReads;

  public int mostColdReads;

  /** Calls to these shards get no answer until their time is up. */
  public final Set<Integer> silentShards = new HashSet<>();

  /** Whether they answer a task's question, as if they failed only amid each of its batches. */
  public boolean silentShardsAnswerChecks;

  /** The parts of the queues that have taken the names of deleted ones. */
  public final Map<Part, Part> successors = new HashMap<>();

  /** How many pages each state store caches, from its next start on. */
  public int statePages = ReplicatedStateStore.DEFAULT_CACHED_PAGES;

  private long lastNumber;

  /** A queue's account, by subject. It is 0 unless a test says otherwise. */
  public final Long2LongMap accounts = new Long2LongOpenHashMap();

  private final Map<Integer, QueueMemory> memories = new TreeMap<>();

  /** What the limits of each boot are made from. */
  public record Sizes(
      int receives, int loadSteps, IntToLongFunction memoryBytesOfNode, ViewCaps caps) {
    static final Sizes AMPLE = new Sizes(200_000, 8192, _ -> 256 << 20);

    public Sizes(int receives, int loadSteps, IntToLongFunction memoryBytesOfNode) {
      this(receives, loadSteps, memoryBytesOfNode, ViewCaps.DEFAULT);
    }
  }

  public SimulatedShards(long seed) {
    this(seed, Sizes.AMPLE);
  }

  public SimulatedShards(long seed, Sizes sizes) {
    nodes =
        new SimulatedNodes<>(
            seed,
            3,
            node -> {
              var memory =
                  new QueueMemory(sizes.memoryBytesOfNode.applyAsLong(node.id()), accounts);
              memories.put(node.id(), memory);
              var limits =
                  new EngineLimits(
                      sizes.receives, 50_000, 32 << 20, sizes.loadSteps, memory, sizes.caps);
              var work = new Workspace(2 << 20, new MarkedPayloads());
              return List.of(build(node, 0, limits, work), build(node, 1, limits, work));
            });
    simulation = nodes.simulation();
    // These nodes have no witnesses, and lose power faster than a leader can vouch for them.
    nodes.ids().forEach(node -> nodes.disk(node).setNeverGoesBack(true));
  }

  /** The most that any node has charged. */
  public long chargedBytes() {
    return memories.values().stream().mapToLong(QueueMemory::usedBytes).max().orElseThrow();
  }

  public TestQueue queue(Rules rules) {
    return queueOn(0, rules);
  }

  public TestQueue queueOn(int shard, Rules rules) {
    var queue = new TestQueue(this, new Part(shard, freshNumber()));
    queue.configure(rules);
    return queue;
  }

  public long freshNumber() {
    return ++lastNumber;
  }

  public static int streamGroup(int shard) {
    return 2 * shard + 1;
  }

  public static int stateGroup(int shard) {
    return 2 * shard + 2;
  }

  public int leader(int shard) {
    return nodes.leader(stateGroup(shard));
  }

  public Local local(int node, int shard) {
    return nodes.get(node).get(shard);
  }

  /** Cuts the state leader's power, and boots it again once another node has taken over. */
  public void failOver(int shard) {
    int old = leader(shard);
    nodes.powerCut(old);
    leader(shard);
    nodes.restart(old);
  }

  public void restartAll() {
    nodes.ids().forEach(nodes::powerCut);
    nodes.ids().forEach(nodes::restart);
  }

  /** Moves a group's leadership to that node. */
  public void steer(int group, int node) {
    while (nodes.leader(group) != node) {
      var leader = nodes.replica(nodes.leader(group), group);
      local(nodes.leader(group), 0).loop.execute(() -> leader.transferLeadership(node));
      simulation.runFor(200);
    }
  }

  /**
   * One attempt at one node, with no deadline. Its bytes are overwritten as soon as they may be.
   *
   * @return what cancels it, if it has not been answered
   */
  @CanIgnoreReturnValue
  public Runnable attempt(int node, Part part, long version, Call<?> call, Consumer<Reply> done) {
    byte[] bytes = call.toBytes().toArray();
    var pending =
        local(node, part.shard())
            .engine
            .handle(
                part.subject(),
                version,
                Replica.NO_DEADLINE,
                Replica.NO_DEADLINE,
                new Decoder().borrow(bytes, 0, bytes.length),
                reply -> done.accept(Reply.decode(new Decoder(reply.toBytes()))));
    Arrays.fill(bytes, (byte) -1);
    return pending == null ? () -> {} : pending::cancel;
  }

  void route(Part part, long version, Call<?> call, Consumer<Reply> done) {
    var again =
        call instanceof Call.Receive first
            ? new Call.Receive(
                    first.max(),
                    first.visibilitySeconds(),
                    first.waitMillis(),
                    first.attempt(),
                    true)
                .to(first.recipient())
            : call;
    var leaders =
        nodes.ids().stream()
            .filter(
                node -> nodes.isUp(node) && local(node, part.shard()).state.replica().isLeader())
            .toList();
    if (leaders.isEmpty()) {
      simulation.afterMillis(RETRY_MILLIS, () -> route(part, version, call, done));
      return;
    }
    int node = leaders.get(simulation.random().nextInt(leaders.size()));
    boolean[] over = {false};
    Consumer<Reply> first =
        reply -> {
          if (over[0]) return;
          over[0] = true;
          if (reply instanceof Reply.Retry)
            simulation.afterMillis(RETRY_MILLIS, () -> route(part, version, again, done));
          else simulation.afterMicros(50, () -> done.accept(reply));
        };
    local(node, part.shard()).loop.execute(() -> attempt(node, part, version, call, first));
    long waitMillis = call instanceof Call.Receive receive ? receive.waitMillis() : 0;
    simulation.afterMillis(ATTEMPT_MILLIS + waitMillis, () -> first.accept(new Reply.Retry(0)));
  }

  private Local build(SimulatedNodes.Node node, int shard, EngineLimits limits, Workspace work) {
    var loop = node.loop();
    var streamHost = node.host(streamGroup(shard));
    var stateHost = node.host(stateGroup(shard));
    var stream = new ReplicatedStream(streamHost);
    var state = new ReplicatedStateStore(stateHost, statePages);
    Engine.Courier courier =
        (part, call, done) -> carry(part, call, reply -> loop.execute(() -> done.accept(reply)));
    var engine =
        new QueueEngine(
            shard,
            loop,
            shard == 0 ? withFaults(loop, stream) : stream,
            state,
            courier,
            noNames,
            limits,
            work);
    Runnable drop =
        () -> {
          engine.close();
          state.close();
          stream.close();
          stateHost.storage().drop();
          streamHost.storage().drop();
        };
    return new Local(loop, stream, state, engine, drop);
  }

  private Stream withFaults(Loop loop, Stream real) {
    if (coldReadMillis > 0) return cold(loop, real);
    return unreadable.isEmpty() ? real : losingBodies(real);
  }

  private Stream cold(Loop loop, Stream real) {
    return Reflection.newProxy(
        Stream.class,
        (_, method, arguments) -> {
          if (method.getName().equals("readCached")) return false;
          if (!method.getName().equals("read")) return method.invoke(real, arguments);

          @SuppressWarnings("unchecked")
          var done = (Consumer<@Nullable Bytes>) arguments[2];
          mostColdReads = Math.max(mostColdReads, ++coldReads);
          real.read(
              (Long) arguments[0],
              (Long) arguments[1],
              body ->
                  loop.schedule(
                      coldReadMillis,
                      () -> {
                        coldReads--;
                        done.accept(body);
                      }));
          return null;
        });
  }

  private Stream losingBodies(Stream real) {
    return Reflection.newProxy(
        Stream.class,
        (_, method, arguments) -> {
          if (method.getName().equals("isLost"))
            return !aGoodCopyIsAway && unreadable.contains((Long) arguments[1]);
          // No message has that number, so no body is found.
          if (method.getName().startsWith("read") && unreadable.contains((Long) arguments[1]))
            arguments[1] = 1L << 40;
          return method.invoke(real, arguments);
        });
  }

  private void carry(Part part, Call<?> call, Consumer<Reply> done) {
    if (holdsUp.test(call)) {
      heldUp.add(() -> carryNow(part, call, _ -> {}));
      simulation.afterMillis(
          Engine.Courier.LIFE_MILLIS, () -> done.accept(new Reply.Refused(Refusal.UNAVAILABLE)));
    } else if (holdsUpReplyTo.test(call)) {
      carryNow(part, call, reply -> heldUp.add(() -> done.accept(reply)));
    } else {
      carryNow(part, call, done);
    }
  }

  private void carryNow(Part part, Call<?> call, Consumer<Reply> done) {
    int moves =
        switch (call) {
          case Call.Move move -> move.messages().size();
          case Call.Admit admit -> admit.messages().size();
          default -> 0;
        };
    if (moves > 0 && fullShards.contains(part.shard())) {
      refusedMoves += moves;
      done.accept(new Reply.Refused(Refusal.DISK_FULL));
      return;
    }
    if (moves > largestBatch) {
      done.accept(new Reply.Refused(Refusal.OVERLOADED));
      return;
    }
    var unavailable = new Reply.Refused(Refusal.UNAVAILABLE);
    // A confirmation comes from the source.
    boolean losesReply =
        (courierLosesReplies && !(call instanceof Call.ConfirmMoves))
            || (losesRepliesToMoves && moves > 0);
    Runnable deliver =
        () ->
            route(
                part,
                Engine.ANY_VERSION,
                call,
                reply -> done.accept(losesReply ? unavailable : reply));
    if (courierIsCut) done.accept(moves > 0 ? Engine.Courier.UNSENT : unavailable);
    else if (silentShards.contains(part.shard())
        && !(silentShardsAnswerChecks && call instanceof Call.Check))
      simulation.afterMillis(Engine.Courier.LIFE_MILLIS, () -> done.accept(unavailable));
    else if (courierDelayMillis == 0) deliver.run();
    else simulation.afterMillis(courierDelayMillis, deliver);
  }
}
