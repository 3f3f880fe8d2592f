package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.cluster.rpc.Lobby;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Lines up one loop's changes of queues. However small its request, a change makes copies of its
 * queue's whole entry, and of those that race for one queue all but one begin again. So a queue has
 * one under way, and an account as many as fit its share. The others hold nothing while they wait.
 * One that waits long for a shard keeps only its queue's turn, so it holds one copy of an entry
 * that the catalog's budget has room for.
 */
final class Turns {
  private static final long BYTES_PER_ACCOUNT = 256 << 10;

  /** What a change takes beside its queue's tags and policies. */
  private static final long LEAST_BYTES = 1 << 10;

  /** In a long line every turn would otherwise come too late to be finished. */
  private static final long NEEDED_MILLIS = 1_000;

  /** A sound shard has mostly answered by then. */
  private static final long SHARD_MILLIS = 50;

  private static final class Turn {
    final Job<?> job;
    final QueueName name;
    final long bytes;
    final Runnable step;
    boolean begun;

    Turn(Job<?> job, QueueName name, long bytes, Runnable step) {
      this.job = job;
      this.name = name;
      this.bytes = bytes;
      this.step = step;
    }
  }

  private static final class Account {
    final Map<QueueName, LinkedHashSet<Turn>> lines = new HashMap<>();

    /** The first of each line, until it begins. */
    final LinkedHashSet<Turn> ready = new LinkedHashSet<>();

    long bytesUnderWay;
  }

  private final Loop loop;
  private final Lobby lobby;
  private final Map<Long, Account> accounts = new HashMap<>();

  /** The turns that count against their accounts' shares. */
  private final Map<Job<?>, Turn> charged = new HashMap<>();

  Turns(Loop loop, Lobby lobby) {
    this.loop = loop;
    this.lobby = lobby;
  }

  /**
   * Runs the change when its turn has come, which lasts until it is over. The job then goes on with
   * its result, or fails with it.
   */
  <T> void take(
      Job<?> job, QueueName name, long textBytes, Consumer<Job<T>> change, Consumer<T> next) {
    Job<T> part = job.part(next, job::fail);
    var turn = new Turn(part, name, LEAST_BYTES + textBytes, () -> change.accept(part));
    var account = accounts.computeIfAbsent(name.account(), _ -> new Account());
    var line = account.lines.computeIfAbsent(name, _ -> new LinkedHashSet<>());
    line.add(turn);
    if (line.size() == 1) account.ready.add(turn);
    part.whenOver(() -> end(account, line, turn));
    beginWhatFits(account);
    if (!turn.begun) {
      var _ = lobby.admit(part);
    }
  }

  /** Unless the job is over soon, its shard may be down, and others get its part of the share. */
  void stepAsideSoon(Job<?> job) {
    if (charged.containsKey(job)) loop.schedule(SHARD_MILLIS, () -> stepAside(job));
  }

  private void stepAside(Job<?> job) {
    var turn = charged.remove(job);
    if (turn == null) return;
    var account = Invariant.present(accounts.get(turn.name.account()), "a turn's account");
    account.bytesUnderWay -= turn.bytes;
    beginWhatFits(account);
  }

  private void end(Account account, SequencedSet<Turn> line, Turn turn) {
    if (charged.remove(turn.job) != null) account.bytesUnderWay -= turn.bytes;
    account.ready.remove(turn);
    line.remove(turn);
    if (line.isEmpty()) account.lines.remove(turn.name);
    else if (!line.getFirst().begun) account.ready.add(line.getFirst());
    if (account.lines.isEmpty()) accounts.remove(turn.name.account());
    beginWhatFits(account);
  }

  private void beginWhatFits(Account account) {
    while (!account.ready.isEmpty() && account.bytesUnderWay < BYTES_PER_ACCOUNT) {
      var turn = account.ready.removeFirst();
      turn.begun = true;
      charged.put(turn.job, turn);
      account.bytesUnderWay += turn.bytes;
      lobby.leave(turn.job);
      turn.job.resume(
          turn.job.millisLeft() < NEEDED_MILLIS
              ? () -> turn.job.refuse(Refusal.STALE_ROUTE)
              : turn.step);
    }
  }
}
