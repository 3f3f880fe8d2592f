package com.tidewell.tideq.queue.task;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.queue.Engine;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Asks a task's destinations, before each batch, whether their shards are up. A move that has been
 * sent cannot be taken back, so it would keep the task from ending and its queue from being
 * counted.
 */
final class Destinations {
  /** For so long the batch's messages may be kept from receives. */
  private static final long PATIENCE_MILLIS = 500;

  private static final Reply UNAVAILABLE = new Reply.Refused(Refusal.UNAVAILABLE);

  private final Loop loop;
  private final Engine.Courier courier;
  private final Set<Integer> asked = new HashSet<>();

  /** An answer is good for one batch, however late it came, or a slow shard would get none. */
  private final Set<Integer> answered = new HashSet<>();

  private final Map<Integer, Part> silent = new TreeMap<>();
  private Runnable onAnswer = () -> {};

  Destinations(Loop loop, Engine.Courier courier) {
    this.loop = loop;
    this.courier = courier;
  }

  /** Gives whether they have all answered in time. It takes one batch at a time. */
  void check(List<Part> targets, Consumer<Boolean> done) {
    var byShard = new TreeMap<Integer, Part>();
    targets.forEach(target -> byShard.putIfAbsent(target.shard(), target));
    var limit =
        loop.schedule(
            PATIENCE_MILLIS,
            () -> {
              onAnswer = () -> {};
              silent.putAll(byShard);
              silent.keySet().removeAll(answered);
              done.accept(false);
            });
    onAnswer =
        () -> {
          if (!answered.containsAll(byShard.keySet())) return;
          onAnswer = () -> {};
          limit.cancel();
          answered.removeAll(byShard.keySet());
          done.accept(true);
        };
    byShard.values().forEach(this::ask);
    onAnswer.run();
  }

  /** For each shard that has not answered since it held up a batch, that batch's first target. */
  Collection<Part> silentTargets() {
    return silent.values();
  }

  boolean isSilent(int shard) {
    return silent.containsKey(shard);
  }

  void askSilentOnesAgain() {
    List.copyOf(silent.values()).forEach(this::ask);
  }

  private void ask(Part target) {
    int shard = target.shard();
    if (answered.contains(shard) || !asked.add(shard)) return;
    courier.call(
        target,
        new Call.Check(),
        reply -> {
          asked.remove(shard);
          if (reply.equals(UNAVAILABLE)) return;
          silent.remove(shard);
          answered.add(shard);
          onAnswer.run();
        });
  }
}
