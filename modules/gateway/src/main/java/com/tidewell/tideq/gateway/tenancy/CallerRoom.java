package com.tidewell.tideq.gateway.tenancy;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A node's budget for the {@link Callers} of all its loops. Once it is spent every loop forgets
 * some, so an idle one hoards nothing. Safe for any thread.
 */
public final class CallerRoom {
  /** A session that has signed for two services, with its slots in a table. A key takes less. */
  static final int CALLER_BYTES = 768;

  private record User(Executor loop, Consumer<Predicate<Caller>> forget) {}

  private final long most;
  private final List<User> users = new CopyOnWriteArrayList<>();
  private int kept;
  private int sessions;

  /** The loops that have been told to forget, and have not yet. */
  private int forgetting;

  public CallerRoom(long bytes) {
    most = bytes / CALLER_BYTES;
  }

  /** The task is run on the loop, and must {@link #release} each caller that it forgets. */
  void addUser(Executor loop, Consumer<Predicate<Caller>> forget) {
    users.add(new User(loop, forget));
  }

  synchronized boolean tryTake(Caller caller) {
    if (kept >= most) {
      if (forgetting == 0) makeRoom();
      return false;
    }
    kept++;
    if (caller.isSession()) sessions++;
    return true;
  }

  synchronized void release(Caller caller) {
    kept--;
    if (caller.isSession()) sessions--;
  }

  /** Any one tenant can mint sessions, so they alone go while that frees a good part. */
  private void makeRoom() {
    Predicate<Caller> which = sessions >= most / 4 ? Caller::isSession : _ -> true;
    for (var user : users) {
      forgetting++;
      user.loop.execute(() -> {
        user.forget.accept(which);
        endForgetting();
      });
    }
  }

  private synchronized void endForgetting() {
    forgetting--;
  }
}
