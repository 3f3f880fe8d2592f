package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.harness.check.Checker;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.simulator.world.World;
import java.util.ArrayList;
import java.util.List;

/** Apps that use one dedup ID again and again, most of all as its five minutes end. */
public final class Reusers {
  private static final int IDS = 6;
  private static final long WINDOW_NANOS = 300_000_000_000L;
  private static final long DOUBT_NANOS = 1_000_000_000L;

  private final World world;
  private final Client client;
  private final List<App> apps = new ArrayList<>();

  /** The sends that were refused in doubt though no outage explains it. */
  private final List<String> needlessDoubts = new ArrayList<>();

  private final List<String> swallowed = new ArrayList<>();

  private boolean isResting;
  private long troubleEndedNanos;

  public Reusers(World world) {
    this.world = world;
    client = new Client(world, world.dice, new Wire(world), new History(world));
    var tenant = new Tenant(client);
    var queues =
        List.of(tenant.declare("loads", false, null), tenant.declare("loads.fifo", true, null));
    for (int id = 0; id < IDS; id++) apps.add(new App(queues.get(id % queues.size()), id));
  }

  /** Each first send comes within that time. */
  public void begin(int withinMillis) {
    isResting = false;
    troubleEndedNanos = world.nowNanos();
    apps.forEach(app -> app.sendAfter(world.dice.between(0, withinMillis)));
  }

  public void rest() {
    isResting = true;
    apps.forEach(app -> app.turn++);
    world.demand(
        "every reuse is answered",
        Workload.PATIENCE_MILLIS,
        () -> client.wire().openAttempts() == 0);
  }

  public void troubleBegins() {
    troubleEndedNanos = Long.MAX_VALUE;
  }

  /** Log time may have stood still until now. */
  public void troubleHasEnded() {
    troubleEndedNanos = world.nowNanos();
  }

  /** Whether each ID has named a second message since the trouble. */
  public boolean haveAllMovedOn() {
    return apps.stream().allMatch(app -> app.messages > 1 && app.storedByNanos > troubleEndedNanos);
  }

  public void check() {
    var verdict = Checker.check(client.history().events());
    if (!verdict.passed())
      throw new AssertionError("reused IDs: " + verdict.broken() + "\n" + verdict);
    if (!swallowed.isEmpty())
      throw new AssertionError("reused IDs: a new send gets no old message's ID: " + swallowed);
    if (!needlessDoubts.isEmpty())
      throw new AssertionError("reused IDs: a send is refused only in doubt: " + needlessDoubts);
  }

  private final class App {
    final TestQueue queue;
    final int id;
    long serial;
    int messages;
    int turn;

    /** Its latest message was stored between these times. */
    long storedFromNanos;

    long storedByNanos;

    /** The start of the first send since the last answer, if that has had none. */
    long unansweredNanos = Long.MAX_VALUE;

    App(TestQueue queue, int id) {
      this.queue = queue;
      this.id = id;
    }

    void sendAfter(long millis) {
      int ofTurn = turn;
      world.simulation.afterMillis(
          millis,
          () -> {
            if (ofTurn == turn && !isResting) send();
          });
    }

    private void send() {
      var key = new DedupKey(id, id, AttemptTag.NAMED);
      var message = new Call.Outgoing(key, 0, queue.declared().fifo() ? 1 : 0, Bytes.utf8("load"));
      client.wire().call(queue.name(), new Call.Send(List.of(message)), this::answered);
    }

    private void answered(Answer<Reply.Sent> answer) {
      client
          .history()
          .add(
              new Event.Reuse(
                  History.call(queue, answer), id, answer.ok() ? answer.get().sequence(0) : 0));
      if (answer.refusal() == Refusal.OVERTAKEN) judgeDoubt(answer);
      else unansweredNanos = Math.min(unansweredNanos, answer.startNanos());
      // The checker leaves room for real clocks' rates, which is 3 s here.
      if (answer.ok()
          && answer.get().sequence(0) == serial
          && answer.startNanos() > storedByNanos + WINDOW_NANOS)
        swallowed.add("ID " + id + " of " + storedByNanos + ": " + answer);
      if (answer.ok() && answer.get().sequence(0) != serial) {
        serial = answer.get().sequence(0);
        storedFromNanos = unansweredNanos;
        storedByNanos = answer.endNanos();
        if (++messages > 1) world.trace.count("dedup IDs used again", 1);
      }
      if (answer.ok()) unansweredNanos = Long.MAX_VALUE;
      long leftMillis = (storedByNanos + WINDOW_NANOS - world.nowNanos()) / 1_000_000;
      sendAfter(
          leftMillis > 3_000
              ? Math.min(
                  leftMillis + world.dice.between(0, 4_000) - 2_000, world.dice.between(0, 200_000))
              : world.dice.between(100, 3_000));
    }

    /** A send with no answer may have stored a message whose age nobody here knows. */
    private void judgeDoubt(Answer<Reply.Sent> answer) {
      world.trace.count("dedup IDs in doubt", 1);
      boolean isSurelyWithin = answer.endNanos() < storedFromNanos + WINDOW_NANOS - DOUBT_NANOS;
      long agesFromNanos = Math.max(storedByNanos, troubleEndedNanos);
      boolean isSurelyPast =
          unansweredNanos == Long.MAX_VALUE
              && answer.startNanos() - WINDOW_NANOS - DOUBT_NANOS > agesFromNanos;
      if (isSurelyWithin || isSurelyPast)
        needlessDoubts.add("ID " + id + " of " + storedByNanos + ": " + answer);
    }
  }
}
