package com.tidewell.tideq.cluster.recovery;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Reply.Verdict;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.Spaces;
import com.tidewell.tideq.state.StateStore;
import com.tidewell.tideq.stream.Inbox;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Messages move many times among queues on different shards, while node 1 is behind. Then it is all
 * that is left. A route and an order of recovery are strings with a digit for each shard.
 */
class ChainsOfMovesTest extends LostShardScenario {
  private static final int JOBS = 10;
  private static final int UNTIL_FORGOTTEN_MILLIS = 600_000;

  private List<String> names = List.of();
  private List<String> jobs = List.of();

  @ParameterizedTest
  @CsvSource({
    "STATE BOTH STREAM NONE,0123,0123,500",
    "STATE BOTH STREAM NONE,0123,3210,500",
    "STATE BOTH BOTH NONE,0121212123,0123,500",
    "NONE BOTH BOTH NONE,0121212123,0123,500",
    "BOTH BOTH NONE,0101012,210,500",
    "STATE BOTH BOTH STREAM NONE,01212312124,01234,500",
    "BOTH STREAM NONE,012,012,600000"
  })
  void messageIsInItsLastQueueAlone(String behind, String route, String order, int laterMillis) {
    start(behind);
    fallBehind(behind);
    travel(route);
    cluster.simulation.runFor(laterMillis);

    loseTheOthers();
    recover(order);

    assertAllAreIn(names.getLast());
  }

  @Test
  void staleCopyIsFoundLongAfterItsOwnArrivalIsForgotten() {
    var behind = "NONE STATE BOTH BOTH NONE";
    start(behind);
    travel("01");
    cluster.simulation.runFor(UNTIL_FORGOTTEN_MILLIS);
    fallBehind(behind);
    travel("123234");

    loseTheOthers();
    recover("01234");

    assertAllAreIn(names.getLast());
  }

  @Test
  void staleCopyWithTheLastBodyGetsTheLastLeaseAndDelete() {
    travelWhile("STATE BOTH BOTH STREAM", "012123");
    var last = names.getLast();
    receive(last, 3, 30).forEach(message -> delete(last, message));
    var held = receive(last, 7, 3_600);

    loseTheOthers();
    recover("3210");

    assertThat(names.stream().flatMap(name -> drain(name).stream())).isEmpty();
    assertThat(call(last, new Call.Count()).inFlight()).isEqualTo(7);
    assertThat(held).extracting(message -> delete(last, message)).containsOnly(Verdict.OK);
  }

  @ParameterizedTest
  @CsvSource({"STATE,123,0", "NONE,023,1", "NONE,013,2"})
  void lastShardToRecoverNeverShowsAStaleCopy(String atFirst, String others, int last) {
    travelWhile(atFirst + " BOTH BOTH NONE", "01212123");
    loseTheOthers();
    recover(others);

    accept(last);

    awaitRecovery(names.get(last));
    var poll = new Call.Receive(10, 30, 20_000, 77, false);
    assertThat(call(names.get(last), poll).messages()).isEmpty();
    assertAllAreIn(names.getLast());
  }

  /** Shard 2 learns of its gap only from the shard that has the stale copy. */
  @Test
  void clientsWaitForGapsThatAreStillBeingFound() {
    travelWhile("BOTH BOTH BOTH NONE", "0121203");
    loseTheOthers();
    recover("123");

    accept(0);

    assertThat(drain(names.getFirst())).isEmpty();
    assertThat(drain(names.getLast())).isEqualTo(jobs);
  }

  @ParameterizedTest
  @ValueSource(strings = {"STATE", "NONE"})
  void deletedQueuesOnTheWayLeadAStaleCopyOn(String atFirst) {
    travelWhile(atFirst + " BOTH BOTH NONE", "01212123");
    for (var name : names.subList(1, 3))
      cluster.on(2, node -> node.directory().delete(ACCOUNT, name));

    loseTheOthers();
    recover("0321");

    assertThat(drain(names.getFirst())).isEmpty();
    assertThat(drain(names.getLast())).isEqualTo(jobs);
  }

  @Test
  void gapWaitsForAShardThatIsRecoveredMuchLater() {
    travelWhile("STATE BOTH BOTH NONE", "012123");
    loseTheOthers();
    recover("123");
    cluster.simulation.runFor(UNTIL_FORGOTTEN_MILLIS);

    recover("0");

    assertAllAreIn(names.getLast());
  }

  @Test
  void copyThatCameAgainIsNotReceivedMeanwhileAndMovesOnToo() {
    travelWhile("NONE BOTH BOTH NONE", "0123");
    loseTheOthers();
    recover("01");
    assertThat(succeeds(cluster.call(2, queue(names.get(1)), failingReceive()))).isFalse();

    recover("23");

    assertAllAreIn(names.getLast());
  }

  @ParameterizedTest
  @ValueSource(strings = {"123", "12123"})
  void copyThatCameAgainWithItsLeaseMovesOnToo(String route) {
    travelWhile("NONE STREAM BOTH NONE", "01");
    assertThat(receive(names.get(1), JOBS, 20)).hasSize(JOBS);
    fallBehind("NONE BOTH BOTH NONE");
    cluster.simulation.runFor(30_000);
    travel(route);
    loseTheOthers();
    recover("01");
    var middle = cluster.node(1).shards().get(1);
    long subject = queue(names.get(1)).parts().getFirst().subject();
    var last = new MessageRecord();
    last.read(middle.state(), subject, middle.stream().last(subject));
    assertThat(last.isLeased()).as("a copy that came again is leased").isTrue();

    recover("23");

    assertAllAreIn(names.getLast());
  }

  @ParameterizedTest
  @CsvSource({
    "NONE STREAM NONE,false", "NONE STREAM STREAM,false", "STATE STREAM STREAM,false",
        "STATE BOTH STREAM,false",
    "NONE STREAM NONE,true", "NONE STREAM STREAM,true", "STATE STREAM STREAM,true",
        "STATE BOTH STREAM,true"
  })
  void middleQueueMayBePurgedOrDeletedWhileTheFirstWaits(String behind, boolean isDeleted) {
    travelWhile(behind, "012");
    assertThat(receive(names.getLast(), JOBS, 0)).hasSize(JOBS);
    var middle = names.get(1);
    purge(middle);
    cluster.simulation.runFor(1_000);
    loseTheOthers();
    recover("12");
    if (isDeleted) cluster.on(2, node -> node.directory().delete(ACCOUNT, middle));
    cluster.simulation.runFor(UNTIL_FORGOTTEN_MILLIS);

    recover("0");

    if (isDeleted) names = List.of(names.getFirst(), names.getLast());
    else purge(middle);
    cluster.simulation.runFor(UNTIL_FORGOTTEN_MILLIS);
    assertAllAreIn(names.getLast());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"STATE BOTH BOTH NONE", "STATE STREAM STREAM NONE", "BOTH STATE STATE NONE"})
  void secondLossMayUndoTheRepair(String behindAgain) {
    travelWhile("STATE BOTH BOTH NONE", "01212123");
    loseTheOthers();
    recover("012");
    fallBehind(behindAgain);
    recover("3");

    loseTheOthers();
    recover("3210");

    assertAllAreIn(names.getLast());
  }

  @ParameterizedTest
  @CsvSource({
    "STATE BOTH BOTH NONE NONE,01212124",
    "STATE BOTH BOTH STATE NONE,01231212124",
    "NONE BOTH BOTH STATE NONE,01231212124"
  })
  void noStaleCopyIsDeliveredWhileAnotherShardIsDown(String behind, String route) {
    travelWhile(behind, route);
    loseTheOthers();

    recover("0124");

    assertThat(names.subList(0, 3))
        .noneMatch(name -> succeeds(cluster.call(2, queue(name), failingReceive())));
    cluster.simulation.runFor(UNTIL_FORGOTTEN_MILLIS);
    recover("3");
    assertAllAreIn(names.getLast());
  }

  @Test
  void messageWithTwentyGapsIsInItsLastQueueAlone() {
    travelWhile("STATE BOTH BOTH NONE", "0" + "12123".repeat(20));

    loseTheOthers();
    recover("3210");

    assertAllAreIn(names.getLast());
  }

  @Test
  void gapsLieInTheStateStoreUntilAllIsRepaired() {
    travelWhile("STATE BOTH BOTH NONE", "01212123");
    loseTheOthers();
    recover("0123");
    assertThat(hasGaps(0)).isTrue();

    cluster.simulation.runFor(UNTIL_FORGOTTEN_MILLIS);

    assertThat(IntStream.range(0, names.size())).noneMatch(this::hasGaps);
    assertAllAreIn(names.getLast());
  }

  @Test
  void nextLeaderSearchesForGapsThatWereOnlyNoted() {
    travelWhile("STATE BOTH BOTH NONE", "01212123");
    loseTheOthers();
    recover("123");
    accept(0);
    for (int millis = 0; millis < 60_000 && !hasGaps(0); millis++) cluster.simulation.runFor(1);

    cluster.kill(1, 2, 3);
    cluster.start(1, 2, 3);

    names.forEach(this::awaitRecovery);
    assertAllAreIn(names.getLast());
  }

  @Test
  void inboxesForgetOnceAllIsRepaired() {
    travelWhile("NONE BOTH BOTH NONE", "012123");
    loseTheOthers();
    recover("0123");
    assertAllAreIn(names.getLast());

    cluster.simulation.runFor(2 * UNTIL_FORGOTTEN_MILLIS);

    assertThat(cluster.node(1).shards())
        .flatMap(shard -> shard.stream().inbox().rowsAfter(Inbox.Channel.FIRST, 0, 1))
        .isEmpty();
  }

  static Stream<Arguments> randomChains() {
    return LongStream.range(0, Long.getLong("seeds", 12)).mapToObj(ChainsOfMovesTest::randomChain);
  }

  private static Arguments randomChain(long seed) {
    var random = new SplittableRandom(seed);
    int shards = random.nextInt(2, 6);
    var kinds = List.of("NONE", "STATE", "STREAM", "BOTH", "BOTH", "BOTH");
    var behind = random.ints(shards, 0, kinds.size()).mapToObj(kinds::get).toList();
    var route = new StringBuilder("0");
    for (int left = random.nextInt(3, 13), at = 0; left > 0; left--) {
      at = (at + random.nextInt(1, shards)) % shards;
      route.append(at);
    }
    var order = new ArrayList<>(IntStream.range(0, shards).mapToObj(Integer::toString).toList());
    Collections.shuffle(order, random);
    int laterMillis = random.nextInt(5) == 0 ? UNTIL_FORGOTTEN_MILLIS : random.nextInt(1, 20_000);
    return Arguments.of(
        String.join(" ", behind), route.toString(), String.join("", order), laterMillis);
  }

  @ParameterizedTest
  @MethodSource("randomChains")
  void anyChainLeavesEachMessageOnce(String behind, String route, String order, int laterMillis) {
    travelWhile(behind, route);
    cluster.simulation.runFor(laterMillis);

    loseTheOthers();
    recover(order);

    assertThat(names.stream().flatMap(name -> drain(name).stream()))
        .as("%s,%s,%s,%d", behind, route, order, laterMillis)
        .containsExactlyInAnyOrderElementsOf(jobs);
  }

  /** The topic has a shard of its own, which misses nothing. */
  @ParameterizedTest
  @MethodSource("randomChains")
  void anyChainLeavesEachOfATopicsCopiesOnce(
      String behind, String route, String order, int laterMillis) {
    publishWhile(behind);
    travel(route);
    cluster.simulation.runFor(laterMillis % 20_000);

    loseTheOthers();
    recover(
        new StringBuilder(order)
            .insert(laterMillis % (order.length() + 1), order.length())
            .toString());

    assertThat(names.stream().flatMap(name -> drain(name).stream()))
        .as("%s,%s,%s,%d", behind, route, order, laterMillis)
        .containsExactlyInAnyOrderElementsOf(jobs);
  }

  @ParameterizedTest
  @ValueSource(strings = {"BOTH BOTH NONE", "STREAM STREAM NONE", "STATE STATE NONE"})
  void secondLossMayUndoTheRepairOfATopicsCopies(String behindAgain) {
    publishWhile("BOTH BOTH NONE");
    travel("01012");
    loseTheOthers();
    recover("01");
    fallBehind(behindAgain);
    recover("32");

    loseTheOthers();
    recover("3210");

    assertAllAreIn(names.get(2));
  }

  private void publishWhile(String behind) {
    int shards = Splitter.on(' ').splitToList(behind).size();
    cluster = new TestCluster(72, 3, shards + 1);
    names = cluster.queueOnEachShard(1).stream().map(each -> each.name()).toList();
    var topic = queueOn(shards, Topics.entryName("events"), TestCluster.SETTINGS);
    fallBehind(behind);
    jobs = IntStream.range(0, JOBS).mapToObj(i -> "event " + i).toList();
    jobs.forEach(job -> call(topic, publish(job, names.getFirst())));
    awaitVisible(names.getFirst(), JOBS);
  }

  private void travelWhile(String behind, String route) {
    start(behind);
    fallBehind(behind);
    travel(route);
  }

  private void start(String behind) {
    cluster = new TestCluster(72, 3, Splitter.on(' ').splitToList(behind).size());
    names = cluster.queueOnEachShard(1).stream().map(each -> each.name()).toList();
    jobs = send(names.getFirst(), JOBS);
  }

  private void fallBehind(String behind) {
    var each = Splitter.on(' ').splitToList(behind);
    starveNodeOne(
        IntStream.range(0, each.size())
            .filter(shard -> !each.get(shard).equals("NONE"))
            .flatMap(shard -> Arrays.stream(Behind.valueOf(each.get(shard)).groups(shard)))
            .toArray());
  }

  /** Dead letters and redrives take turns. */
  private void travel(String route) {
    var queues = route.chars().mapToObj(digit -> names.get(digit - '0')).toList();
    for (int i = 1; i < queues.size(); i++) {
      var source = queues.get(i - 1);
      move(source, queues.get(i), /* isRedrive= */ i % 2 == 0, JOBS);
      cluster.on(1, node -> node.directory().update(ACCOUNT, source, _ -> TestCluster.SETTINGS));
    }
  }

  private void loseTheOthers() {
    cluster.simulation.runFor(200);
    cluster.wipe(2);
    cluster.wipe(3);
    cluster.feedAll();
    cluster.start(2, 3);
    cluster.simulation.runFor(15_000);
    accept(Groups.CATALOG_SHARD);
    cluster.simulation.runFor(20_000);
  }

  private void recover(String order) {
    for (int digit : order.chars().toArray()) {
      accept(digit - '0');
      cluster.simulation.runFor(20_000);
    }
    cluster.simulation.runFor(40_000);
  }

  private void accept(int shard) {
    cluster.on(1, node -> node.admin().acceptLoss(shard, Set.of()));
  }

  private boolean hasGaps(int shard) {
    var state = cluster.node(1).shards().get(shard).state();
    return state.keyAfter(Spaces.SHARD, Spaces.GAPS) != StateStore.NO_KEY;
  }

  private void assertAllAreIn(String last) {
    for (var name : names) {
      var expected = name.equals(last) ? jobs : List.<String>of();
      var counts = call(name, new Call.Count());
      assertThat(counts.visible() + counts.inFlight()).as(name).isEqualTo(expected.size());
      assertThat(drain(name)).containsExactlyInAnyOrderElementsOf(expected);
    }
  }
}
