package com.tidewell.tideq.queue;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Reply.Verdict;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.queue.metrics.Census;
import com.tidewell.tideq.queue.store.Spaces;
import com.tidewell.tideq.queue.support.SequenceSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One queue as a client sees it. Each call runs the simulation until it is answered. */
public final class TestQueue {
  private final SimulatedShards shards;
  public final Part part;
  public long version;
  public Rules rules;

  /** The exact counts. */
  public record Tally(long visible, long inFlight, long delayed) {
    public static final Tally EMPTY = new Tally(0, 0, 0);
  }

  public TestQueue(SimulatedShards shards, Part part) {
    this.shards = shards;
    this.part = part;
  }

  public static Receipt receipt(Message message) {
    return new Receipt(message.sequence(), message.claim());
  }

  public static List<String> bodies(List<Message> messages) {
    return messages.stream().map(message -> message.payload().asUtf8()).toList();
  }

  public static List<String> numbered(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
  }

  public void start(Call<?> call, Consumer<Reply> done) {
    shards.route(part, version, call, done);
  }

  @CanIgnoreReturnValue
  public Reply reply(Call<?> call) {
    return shards.simulation.<Reply>await(done -> start(call, done));
  }

  @CanIgnoreReturnValue
  @SuppressWarnings("unchecked") // A call's type names its reply.
  public <R extends Reply> R call(Call<R> call) {
    var reply = reply(call);
    assertThat(reply).isNotInstanceOf(Reply.Refused.class);
    return (R) reply;
  }

  public void configure(Rules rules) {
    this.rules = rules;
    version++;
    call(new Call.Configure(rules));
  }

  public DedupKey freshKey() {
    return new DedupKey(shards.simulation.random().nextLong(), shards.freshNumber(), 0);
  }

  public Call.Outgoing outgoing(String body, int delaySeconds, long group) {
    return new Call.Outgoing(freshKey(), delaySeconds, group, Bytes.utf8(body));
  }

  public void send(String... bodies) {
    send(List.of(bodies));
  }

  public void send(List<String> bodies) {
    sendToGroup(0, bodies);
  }

  public void sendToGroup(long group, List<String> bodies) {
    sendAll(bodies.stream().map(body -> outgoing(body, 0, group)).toList());
  }

  public void sendDelayed(String body, int delaySeconds) {
    sendAll(List.of(outgoing(body, delaySeconds, 0)));
  }

  public void sendAll(List<Call.Outgoing> messages) {
    for (var batch : Lists.partition(messages, 200)) call(new Call.Send(batch));
  }

  public Call.Receive receiveCall(int max, int visibilitySeconds, int waitMillis) {
    return new Call.Receive(max, visibilitySeconds, waitMillis, shards.freshNumber(), false);
  }

  @CanIgnoreReturnValue
  public List<Message> receive(int max, int visibilitySeconds) {
    return call(receiveCall(max, visibilitySeconds, 0)).messages();
  }

  /** Receives until none is visible. */
  @CanIgnoreReturnValue
  public List<Message> receiveAll(int visibilitySeconds) {
    var all = new ArrayList<Message>();
    while (all.addAll(receive(10, visibilitySeconds))) {}
    return all;
  }

  @CanIgnoreReturnValue
  public Message receiveOne(int visibilitySeconds) {
    var messages = receive(1, visibilitySeconds);
    assertThat(messages).hasSize(1);
    return messages.getFirst();
  }

  @CanIgnoreReturnValue
  public Verdict delete(Message message) {
    return call(new Call.Delete(List.of(receipt(message)))).verdicts().getFirst();
  }

  public void deleteAll(List<Message> messages) {
    for (var batch : Lists.partition(messages, 200)) {
      var verdicts =
          call(new Call.Delete(batch.stream().map(TestQueue::receipt).toList())).verdicts();
      assertThat(verdicts).containsOnly(Verdict.OK);
    }
  }

  /** Receives and deletes until none is visible. */
  @CanIgnoreReturnValue
  public List<String> drain() {
    var all = new ArrayList<String>();
    for (var batch = receive(10, 60); !batch.isEmpty(); batch = receive(10, 60)) {
      all.addAll(bodies(batch));
      deleteAll(batch);
    }
    return all;
  }

  @CanIgnoreReturnValue
  public Verdict changeVisibility(Message message, int seconds) {
    var change = new Call.Change(receipt(message), seconds);
    return call(new Call.ChangeVisibility(List.of(change))).verdicts().getFirst();
  }

  public void purge() {
    call(new Call.Purge(freshKey()));
  }

  public void deadLetterTo(Part target, int maxReceiveCount) {
    var deadLetter = new Rules.DeadLetter(target, maxReceiveCount);
    configure(new Rules(rules.fifo(), rules.retentionSeconds(), rules.maxInFlight(), deadLetter));
  }

  public Redrive newestRedrive() {
    return call(new Call.ListRedrives()).tasks().getFirst();
  }

  public Tally tally() {
    var counts = call(new Call.Count());
    return new Tally(counts.visible(), counts.inFlight(), counts.delayed());
  }

  /** As the leader's view has them, which includes moves that may have arrived. */
  public Tally ownTally() {
    var leader = shards.local(shards.leader(part.shard()), part.shard());
    var census =
        shards.simulation.<Census>await(
            done -> leader.loop().execute(() -> leader.engine().census(done)));
    return census.queues().stream()
        .filter(queue -> queue.subject() == part.subject())
        .map(queue -> new Tally(queue.visible(), queue.inFlight(), queue.delayed()))
        .findAny()
        .orElse(Tally.EMPTY);
  }

  /** Runs {@code betweenPages} after each page. */
  List<Reply.Listed> list(int pageSize, Runnable betweenPages) {
    var all = new ArrayList<Reply.Listed>();
    long after = 0;
    do {
      var page = call(new Call.ListMessages(after, pageSize));
      all.addAll(page.messages());
      after = page.resumeAfter();
      betweenPages.run();
    } while (after != 0);
    return all;
  }

  public List<Reply.Listed> list() {
    return list(1000, () -> {});
  }

  /** The most that any replica still holds of the queue's bodies. */
  public long heldBytes() {
    return shards.nodes.ids().stream()
        .mapToLong(node -> shards.local(node, part.shard()).stream().heldBytes(part.subject()))
        .max()
        .orElseThrow();
  }

  /** The keys that have a record on the state leader. */
  public List<Long> recordKeys() {
    var keys = new ArrayList<Long>();
    var state = shards.local(shards.leader(part.shard()), part.shard()).state();
    long space = Spaces.messages(part.subject());
    for (long key = state.keyAfter(space, 0);
        key != SequenceSet.NONE;
        key = state.keyAfter(space, key)) keys.add(key);
    return keys;
  }
}
