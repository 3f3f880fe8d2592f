package com.tidewell.tideq.queue.topic;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Owner;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.topic.Backlog;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.queue.Shard;
import com.tidewell.tideq.queue.ShardExchange;
import com.tidewell.tideq.queue.move.Debts;
import com.tidewell.tideq.queue.move.MoveCalls;
import com.tidewell.tideq.queue.move.MoveMemory;
import com.tidewell.tideq.queue.store.Spaces;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.view.QueueView;
import com.tidewell.tideq.raft.StateMachine;
import com.tidewell.tideq.state.WriteListener;
import com.tidewell.tideq.stream.Stream;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Keeps a {@link Fanout} for each topic that holds messages, while this replica leads. */
public final class Fanouts {
  private final Shard shard;
  private final Stores stores;
  private final MoveCalls calls;
  private final MoveMemory memory;
  private final CopyCounts counts = new CopyCounts();
  private final Long2ObjectMap<Fanout> running = new Long2ObjectLinkedOpenHashMap<>();
  private final Set<Debts.Loss> lossesHeard = new HashSet<>();

  public Fanouts(Shard shard, MoveCalls calls, MoveMemory memory) {
    this.shard = shard;
    this.calls = calls;
    this.memory = memory;
    stores = shard.stores();
  }

  public void notice(QueueView view) {
    var fanout = running.get(view.subject());
    if (fanout == null) {
      if (view.floor() >= view.lastSequence()) return;
      fanout = new Fanout(new Hosted(view), () -> end(view));
      running.put(view.subject(), fanout);
    }
    fanout.wake();
  }

  /** The view has been thrown away, and its successor may owe what it did. */
  public void stop(QueueView view) {
    if (running.containsKey(view.subject())) lossesHeard.clear();
    end(view);
  }

  private void end(QueueView view) {
    var fanout = running.remove(view.subject());
    if (fanout != null) fanout.stop();
  }

  /** A topic that was empty when this leader heard of a loss owes nothing for it. */
  public void hurry(Debts debts) {
    if (lossesHeard.add(debts.loss())) running.values().forEach(each -> each.hearOf(debts.loss()));
    running.values().forEach(each -> each.hurry(debts));
  }

  public void stopAll() {
    lossesHeard.clear();
    running.values().forEach(Fanout::stop);
    running.clear();
  }

  public List<Backlog> backlogs(long subject) {
    var fanout = running.get(subject);
    return fanout == null ? List.of() : fanout.backlogs();
  }

  /** What the queue or topic counts for in its owner's quota. */
  public long chargedBytes(long subject) {
    var fanout = running.get(subject);
    return fanout == null ? stores.stream().heldBytes(subject) : fanout.chargedBytes();
  }

  public void list(ShardExchange exchange) {
    exchange.confirmState(view -> exchange.answer(new Reply.Backlogs(backlogs(view.subject()))));
  }

  public void listTails(ShardExchange exchange, Call.ListTails call) {
    Runnable list =
        () -> {
          if (shard.leads() && !shard.views().areSuspended())
            exchange.answer(tailsFor(call.targetShard()));
          else exchange.retry();
        };
    stores.barriers(exchange.ifSure(() -> stores.loop().execute(list)));
  }

  private Reply.Owed tailsFor(int targetShard) {
    long leap = stores.stream().losses() << StateMachine.LEAP_BITS;
    var subjects =
        running.values().stream()
            .flatMap(each -> each.unsettledThrough(leap))
            .filter(queue -> queue.shard() == targetShard)
            .map(Part::subject)
            .distinct()
            .toList();
    boolean areSorted = running.values().stream().allMatch(each -> each.hasSortedThrough(leap));
    return new Reply.Owed(subjects, areSorted && shard.views().areAllLoaded());
  }

  public CopyCounts.Totals totals() {
    return counts.totals();
  }

  private final class Hosted implements Topic {
    private final QueueView view;
    private final Part part;

    Hosted(QueueView view) {
      this.view = view;
      part = shard.part(view.subject());
    }

    @Override
    public Loop loop() {
      return stores.loop();
    }

    @Override
    public Stream stream() {
      return stores.stream();
    }

    @Override
    public MoveMemory memory() {
      return memory;
    }

    @Override
    public CopyCounts counts() {
      return counts;
    }

    @Override
    public Part part() {
      return part;
    }

    @Override
    public Owner owner() {
      return Invariant.present(view.profile().owner(), "a topic's owner");
    }

    @Override
    public long version() {
      return view.profile().version();
    }

    @Override
    public Subscribers subscribers() {
      return shard.names().subscribers();
    }

    @Override
    public long floor() {
      return view.floor();
    }

    @Override
    public void raiseFloor(long sequence, Runnable done) {
      stores.raiseFloor(view.subject(), sequence, _ -> done.run());
    }

    @Override
    public Bytes progress() {
      var saved = stores.state().get(Spaces.profile(view.subject()), Spaces.CURSORS_KEY);
      return saved == null ? Bytes.EMPTY : saved.value();
    }

    @Override
    public void saveProgress(Bytes progress, Runnable done) {
      long subject = view.subject();
      long revision =
          stores.state().read(Spaces.profile(subject), Spaces.CURSORS_KEY, new Decoder());
      stores.putNote(
          subject,
          Spaces.CURSORS_KEY,
          revision,
          out -> out.raw(progress),
          WriteListener.of(_ -> done.run()));
    }

    @Override
    public void call(Part queue, Call<?> call, Consumer<Reply> done) {
      calls.call(queue, call, done);
    }

    @Override
    public Hold holdOn(Part queue) {
      return shard.names().holdOn(view.subject(), queue.subject());
    }

    @Override
    public void charge(long bytes) {
      view.chargeWaiting(bytes);
    }
  }
}
