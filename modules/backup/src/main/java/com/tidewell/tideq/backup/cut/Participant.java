package com.tidewell.tideq.backup.cut;

import com.tidewell.tideq.backup.archive.Part;
import com.tidewell.tideq.backup.cut.Protocol.Armed;
import com.tidewell.tideq.backup.cut.Protocol.Frozen;
import com.tidewell.tideq.backup.cut.Protocol.Kin;
import com.tidewell.tideq.backup.cut.Protocol.Order;
import com.tidewell.tideq.backup.cut.Protocol.Token;
import com.tidewell.tideq.backup.cut.Protocol.Uploaded;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.Node;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.cluster.rpc.RpcExchange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Does on one node what a {@link Round} asks. It belongs to the home loop. */
public final class Participant {
  /** With no word from its coordinator for so long, a node lets go of all that it has frozen. */
  private static final long ABANDONED_MILLIS = 8_000;

  /** For the sweepers to release what has finished. That is most of what a cut would upload. */
  private static final long SWEEP_MILLIS = 60;

  private static final int MOST_UPLOADS = 4;

  /** This node's state in one round. */
  private static final class Share {
    final Session session;
    final Token ticket;
    final Wave wave = new Wave();
    final List<Capture> captures;
    final List<Capture> frozen = new ArrayList<>();
    final ArrayDeque<Capture> waiting = new ArrayDeque<>();
    final List<Part> parts = new ArrayList<>();
    @Nullable Order order;
    long orderedMillis;
    boolean isPassing;
    boolean isConfirmed;
    int unfinished;
    String problem = "";
    long askedMillis;

    Share(Node node, Session session) {
      this.session = session;
      ticket = new Token(session.home.random().nextLong() | 1);
      captures = Capture.allOn(node, wave);
      askedMillis = session.home.nowMillis();
    }

    Frozen standing() {
      return new Frozen(true, frozen.stream().map(each -> each.group).toList(), wave.heard());
    }
  }

  private final Node node;
  private final Loop home;
  private final WaveGreeter.Slot slot;
  private final Supplier<@Nullable Session> sessions;
  private @Nullable Share share;

  /** By group, for the streams that it led at the last cut. */
  private final Map<Integer, Stock> stocks = new HashMap<>();

  /** Also those of abandoned rounds, which a silent store may keep, with their buffers. */
  private int errands;

  public Participant(
      Node node,
      RpcExchange exchange,
      WaveGreeter.Slot slot,
      Supplier<@Nullable Session> sessions) {
    this.node = node;
    this.slot = slot;
    this.sessions = sessions;
    home = node.backend(0).loop();
    exchange.serve(Protocol.ARM, (_, session, answer) -> arm(session, answer));
    exchange.serve(Protocol.READY, (_, ticket, answer) -> answer.accept(ready(ticket)));
    exchange.serve(Protocol.PASS, (_, ticket, answer) -> pass(ticket, answer));
    exchange.serve(Protocol.CONFIRM, (_, ticket, answer) -> answer.accept(confirm(ticket)));
    exchange.serve(Protocol.COMPARE, (_, order, answer) -> answer.accept(compare(order)));
    exchange.serve(Protocol.UPLOAD, (_, order, answer) -> answer.accept(upload(order)));
    exchange.serve(Protocol.TELL, (_, news, answer) -> answer.accept(hear(news)));
  }

  /** For a change of the setting. */
  public void reset() {
    drop();
    stocks.clear();
    for (var each : Capture.allOn(node, new Wave()))
      each.loop.execute(each.replica.tap()::forgetChanges);
  }

  private void arm(Token asked, Consumer<Armed> answer) {
    drop();
    var session = sessions.get();
    if (session == null || session.terms.id() != asked.value()) {
      answer.accept(new Armed(Token.NONE, 0));
      return;
    }
    var begun = new Share(node, session);
    share = begun;
    slot.wave = begun.wave;
    watch(begun);
    onEach(
        begun.captures,
        (capture, done) -> {
          capture.arm();
          done.accept(true);
        },
        _ ->
            home.schedule(
                SWEEP_MILLIS, () -> answer.accept(new Armed(begun.ticket, home.wallMillis()))));
  }

  private Frozen ready(Token ticket) {
    var asked = find(ticket);
    return asked != null && asked.wave.ready() ? asked.standing() : Frozen.SPOILED;
  }

  private void pass(Token ticket, Consumer<Frozen> answer) {
    var asked = find(ticket);
    if (asked == null) answer.accept(Frozen.SPOILED);
    if (asked == null || asked.isPassing) return;
    asked.isPassing = true;
    asked.wave.pass();
    onEach(
        asked.captures,
        Capture::confirm,
        leads -> {
          for (int i = 0; i < leads.size(); i++) {
            if (leads.get(i)) asked.frozen.add(asked.captures.get(i));
          }
          answer.accept(asked.standing());
        });
  }

  /** Every node is past the cut by now, so frames need no longer say so. */
  private Frozen confirm(Token ticket) {
    var asked = find(ticket);
    if (asked == null || !asked.wave.isPast()) return Frozen.SPOILED;
    slot.wave = null;
    asked.isConfirmed = true;
    return asked.standing();
  }

  private Kin compare(Order order) {
    var asked = find(order.ticket());
    var kin = new ArrayList<Kinship>();
    for (var capture : asked == null || !asked.isConfirmed ? List.<Capture>of() : asked.frozen) {
      var part = order.previousOf(capture.group);
      kin.add(part == null ? Kinship.UNKNOWN : capture.kinshipTo(part));
    }
    return new Kin(kin);
  }

  private Uploaded upload(Order order) {
    var asked = find(order.ticket());
    if (asked == null || !asked.isConfirmed)
      return new Uploaded(false, List.of(), List.of(), "it has restarted, or has lost touch");
    if (asked.order == null) begin(asked, order);
    if (asked.unfinished > 0) return new Uploaded(true, List.of(), List.of(), asked.problem);
    var purges = asked.frozen.stream().flatMap(each -> each.purges().stream()).toList();
    return new Uploaded(false, asked.parts, purges, asked.problem);
  }

  /**
   * Each node shows that it reaches the very store, or a cut could name objects that lie elsewhere.
   */
  private void begin(Share asked, Order order) {
    asked.order = order;
    asked.orderedMillis = home.nowMillis();
    stocks.keySet().retainAll(asked.standing().groups());
    if (errands >= MOST_UPLOADS) {
      asked.problem = "the store has not answered its earlier calls";
      return;
    }
    asked.unfinished = asked.frozen.size();
    errands++;
    asked.session.errands.run(
        home,
        asked.session.archive::isSealed,
        _ -> {
          asked.waiting.addAll(asked.frozen);
          errandEnded();
        },
        problem -> {
          asked.problem = problem;
          asked.unfinished = 0;
          errandEnded();
        });
  }

  private void errandEnded() {
    errands--;
    var current = share;
    while (current != null && errands < MOST_UPLOADS && !current.waiting.isEmpty()) {
      errands++;
      upload(current, current.waiting.remove());
    }
  }

  private void upload(Share asked, Capture capture) {
    var order = Invariant.present(asked.order, "the order to upload");
    var task = new Task(asked.session, order.timeMillis(), asked.orderedMillis);
    Consumer<Upload.Outcome> done =
        outcome -> {
          capture.close();
          home.execute(() -> uploaded(asked, capture.group, outcome));
        };
    var stock = stocks.get(capture.group);
    capture.loop.execute(() -> {
      var still = capture.still();
      if (still == null) done.accept(Upload.Outcome.failed("its replica has left"));
      else new Upload(task, capture, still, order.previousOf(capture.group), stock, done).start();
    });
  }

  private void uploaded(Share asked, int group, Upload.Outcome outcome) {
    asked.unfinished--;
    if (outcome.stock() != null) stocks.put(group, outcome.stock());
    if (outcome.part() != null) asked.parts.add(outcome.part());
    if (!outcome.problem().isEmpty())
      asked.problem = Groups.describe(Groups.shardOf(group)) + ": " + outcome.problem();
    errandEnded();
  }

  private Token hear(News news) {
    var session = sessions.get();
    if (session != null) session.hear(news);
    var ended = share;
    if (ended != null && ended.order != null && ended.order.timeMillis() == news.cutMillis())
      ended.frozen.forEach(each -> each.loop.execute(each::published));
    drop();
    return Token.NONE;
  }

  private @Nullable Share find(Token ticket) {
    var current = share;
    if (current == null || !current.ticket.equals(ticket)) return null;
    current.askedMillis = home.nowMillis();
    return current;
  }

  private void watch(Share watched) {
    if (!watched.equals(share)) return;
    if (home.nowMillis() - watched.askedMillis >= ABANDONED_MILLIS) drop();
    else home.schedule(ABANDONED_MILLIS / 4, () -> watch(watched));
  }

  private void drop() {
    var ended = share;
    share = null;
    slot.wave = null;
    if (ended != null) ended.captures.forEach(each -> each.loop.execute(each::close));
  }

  private void onEach(
      List<Capture> captures,
      BiConsumer<Capture, Consumer<Boolean>> step,
      Consumer<List<Boolean>> done) {
    Gather.<Capture, Boolean>all(
        captures,
        (capture, slot) ->
            capture.loop.execute(
                () -> step.accept(capture, result -> home.execute(() -> slot.accept(result)))),
        done);
  }
}
