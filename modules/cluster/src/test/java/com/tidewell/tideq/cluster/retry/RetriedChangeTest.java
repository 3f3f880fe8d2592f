package com.tidewell.tideq.cluster.retry;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.AlreadySoException;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RejectedException;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.CallLimits;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.wide.WideCalls;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Late retries of calls that change a queue or a tenant, each through another node. */
class RetriedChangeTest {
  private static final long NOW_SECONDS = 4_000_000_000L;

  private TestCluster cluster = new TestCluster(1, 3, 3);
  private long requests;

  @Test
  void aRetriedDeleteSucceedsAndSparesTheNewQueue() {
    cluster.create(1, "jobs");
    cluster.finish(delete(1, unique(1)));
    var recreated = cluster.create(2, "jobs");
    cluster.send(2, recreated, "newer");
    cluster.kill(1, 2, 3);
    cluster.start(1, 2, 3);
    cluster.awaitReady();

    cluster.finish(delete(3, unique(1)));

    assertThat(cluster.drain(3, cluster.lookUp(3, "jobs"))).containsExactly("newer");
    assertThat(cluster.node(3).backend(0).directory().lastDeletion(ACCOUNT, "jobs")).isNotNull();
    cluster.finish(delete(3, unique(2)));
    assertGoneOnEveryNode();
  }

  @Test
  void aClockThatHasJumpedMakesNoRetriedDeleteANewOne() {
    cluster.create(1, "jobs");
    cluster.finish(delete(1, unique(1)));
    cluster.send(2, cluster.create(2, "jobs"), "newer");
    cluster.process(2).jumpWallClock(86_400_000);
    long inItsRow = 1 + (1 << 20);
    cluster.finish(retain(2, 345_600, unique(inItsRow)));

    cluster.finish(delete(3, unique(1)));

    assertThat(cluster.drain(3, cluster.lookUp(3, "jobs"))).containsExactly("newer");
  }

  @Test
  void aFewChangesThatAreRepeatedWithNoIdMakeNoRetriedDeleteANewOne() {
    cluster.create(1, "jobs");
    cluster.finish(delete(1, unique(1)));
    cluster.send(2, cluster.create(2, "jobs"), "newer");
    for (int second = 0; second < 10; second++)
      for (long kind = 1; kind <= 8; kind++) {
        long inItsRow = 1 + (kind << 20);
        long tag = AttemptTag.doubtful(AttemptTag.ANONYMOUS, ++requests);
        cluster.finish(retain(2, 345_600, new CallStamp(inItsRow, tag, NOW_SECONDS + second)));
      }

    cluster.finish(delete(3, unique(1)));

    assertThat(cluster.drain(3, cluster.lookUp(3, "jobs"))).containsExactly("newer");
  }

  /** It takes tens of thousands of changes to fill a row by chance. */
  @Test
  void aFloodOfChangesMakesNoRetriedDeleteANewOne() {
    cluster.create(1, "jobs");
    cluster.finish(delete(1, unique(1)));
    var recreated = cluster.create(2, "jobs");
    for (long call = 1; call <= 64; call++) {
      long inItsRow = 1 + (call << 20);
      cluster.finish(retain(2, 345_600, unique(inItsRow)));
    }

    var retry = delete(3, unique(1));

    cluster.simulation.runUntil(retry::isDone);
    assertThat(cluster.<List<Queue>>on(3, node -> node.directory().list(ACCOUNT, "", "", 10)))
        .map(Queue::id)
        .containsExactly(recreated.id());
  }

  @Test
  void aNoteIsKeptWhateverItsClientsClockSays() {
    var slow = new CallStamp(1, AttemptTag.ANY, 0);
    cluster.create(1, "jobs");
    cluster.finish(delete(1, slow));
    var recreated = cluster.create(2, "jobs");
    cluster.finish(retain(2, 600, unique(1 + (1 << 20))));

    cluster.finish(delete(3, slow));

    assertThat(cluster.lookUp(3, "jobs").parts()).isEqualTo(recreated.parts());
  }

  @Test
  void aDeleteThatFoundNoQueueNeverFindsOne() {
    assertThat(cluster.refusal(delete(1, unique(1)))).isEqualTo(Refusal.NO_SUCH_QUEUE);
    var queue = cluster.create(2, "jobs");

    assertThat(cluster.refusal(delete(3, unique(1)))).isEqualTo(Refusal.NO_SUCH_QUEUE);
    assertThat(cluster.lookUp(1, "jobs")).isEqualTo(queue);
  }

  @ParameterizedTest
  @CsvSource({"0, 60", "2, 315"})
  void aDeleteInDoubtIsRefusedForAWhile(int number, int seconds) {
    cluster.create(1, "jobs");
    cluster.finish(delete(1, doubtful(number, 0)));
    var recreated = cluster.create(2, "jobs");

    assertThat(cluster.refusal(delete(3, doubtful(number, seconds))))
        .isEqualTo(Refusal.MAY_BE_RETRY);
    assertThat(cluster.lookUp(1, "jobs")).isEqualTo(recreated);
    assertThat(cluster.finish(delete(3, doubtful(number, seconds + 1)))).isTrue();
  }

  @Test
  void aRetriedDeleteInDoubtSucceedsForAWhileIfItsQueueIsGone() {
    cluster.create(1, "jobs");
    cluster.finish(delete(1, doubtful(1, 0)));

    assertThat(cluster.finish(delete(2, doubtful(2, 1)))).isTrue();
    assertThat(cluster.finish(delete(3, doubtful(1, 2)))).as("an unmarked repeat").isTrue();
    assertThat(cluster.finish(delete(3, doubtful(3, 315)))).isTrue();
    assertThat(cluster.refusal(delete(3, doubtful(4, 631)))).isEqualTo(Refusal.NO_SUCH_QUEUE);
  }

  @Test
  void aRetriedDeleteInDoubtFindsNoQueueIfNoAttemptHasFoundOne() {
    assertThat(cluster.refusal(delete(1, doubtful(1, 0)))).isEqualTo(Refusal.NO_SUCH_QUEUE);

    assertThat(cluster.refusal(delete(2, doubtful(2, 1)))).isEqualTo(Refusal.NO_SUCH_QUEUE);
  }

  @Test
  void aDeleteWithNoIdThatFoundNothingLocksNothingOut() {
    assertThat(cluster.refusal(delete(1, doubtful(0, 0)))).isEqualTo(Refusal.NO_SUCH_QUEUE);
    cluster.create(2, "jobs");

    assertThat(cluster.finish(delete(3, doubtful(0, 0)))).isTrue();
  }

  @Test
  void aRetriedChangeDoesNotUndoANewerOne() {
    cluster.create(1, "jobs");
    cluster.finish(retain(1, 60, unique(1)));
    cluster.finish(retain(2, 86_400, unique(2)));

    cluster.finish(retain(3, 60, unique(1)));

    assertRetentionOnEveryNode(86_400);
  }

  @Test
  void aChangeWithNoIdIsMadeAgainUnlessItShortensRetention() {
    cluster.create(1, "jobs");
    cluster.finish(retain(1, 600, doubtful(0, 0)));
    cluster.finish(retain(2, 60, unique(1)));
    cluster.finish(retain(3, 600, doubtful(0, 1)));
    assertRetentionOnEveryNode(600);

    cluster.finish(retain(2, 86_400, unique(2)));

    assertThat(cluster.refusal(retain(3, 600, doubtful(0, 2)))).isEqualTo(Refusal.MAY_BE_RETRY);
    assertRetentionOnEveryNode(86_400);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 1", "3, 315"})
  void aChangeUnderADoubtfulIdUndoesNothingNewer(int number, int secondsLater) {
    cluster.create(1, "jobs");
    cluster.finish(retain(1, 600, doubtful(1, 0)));
    cluster.finish(retain(2, 60, unique(1)));

    assertThat(cluster.refusal(retain(3, 600, doubtful(number, secondsLater))))
        .isEqualTo(Refusal.OVERTAKEN);

    assertRetentionOnEveryNode(60);
  }

  @Test
  void itSucceedsWhileTheQueueIsAsItAsks() {
    cluster.create(1, "jobs");
    var changed = cluster.finish(retain(1, 600, doubtful(1, 0)));

    assertThat(cluster.finish(retain(2, 600, doubtful(1, 0)))).isEqualTo(changed);
    assertThat(cluster.finish(retain(3, 600, doubtful(2, 1)))).isEqualTo(changed);
  }

  @Test
  void norIsItRefusedForWhatItHasDoneItself() {
    cluster.create(1, "jobs");
    cluster.finish(retain(1, 600, doubtful(1, 0)));
    var rejection = new RejectedException("It exists already.");
    var alreadySo = new AlreadySoException(rejection);

    cluster.finish(failWith(alreadySo, doubtful(1, 0)));

    assertThat(cluster.refusal(failWith(rejection, doubtful(1, 0)))).isEqualTo(Refusal.UNAVAILABLE);
    var newCall = failWith(alreadySo, unique(1));
    cluster.simulation.runUntil(newCall::isDone);
    assertThat(newCall.exceptionNow()).isSameAs(alreadySo);
  }

  @Test
  void aRetryUnderADoubtfulIdBringsBackNoDeletedQueue() {
    cluster.finish(create(doubtful(1, 0)));
    cluster.finish(delete(2, unique(1)));

    assertThat(cluster.refusal(create(doubtful(2, 1)))).isEqualTo(Refusal.OVERTAKEN);

    assertGoneOnEveryNode();
  }

  @Test
  void norDoesItResumeATenantThatWasSuspendedSince() {
    createTenant(10);
    UnaryOperator<Tenant> resume = old -> old.with(Tenant.State.ACTIVE);
    cluster.on(1, node -> node.tenants().update("acme", resume, doubtful(1, 0)));
    cluster.on(
        2, node -> node.tenants().update("acme", old -> old.with(Tenant.State.SUSPENDED), null));

    assertThat(cluster.refusal(3, node -> node.tenants().update("acme", resume, doubtful(2, 1))))
        .isEqualTo(Refusal.OVERTAKEN);
  }

  @Test
  void aRetriedCreationOfAKeyMakesAnotherAsItsSecretWasLost() {
    createTenant(10);
    for (int number = 1; number <= 2; number++) {
      var key = new TenantKey("K" + number, Bytes.utf8("x"), 10, Scope.ALL, 0, TenantKey.NEVER);
      var call = doubtful(number, number);

      TenantKey added = cluster.on(number, node -> node.tenants().addKey(key, call));

      assertThat(added).isEqualTo(key);
    }
  }

  @ParameterizedTest
  @CsvSource({"5", "-5"})
  void firstAttemptsOfDifferentSecondsAreDifferentCallsThoughTheyShareAnId(int secondsLater) {
    cluster.create(1, "jobs");
    cluster.finish(retain(1, 600, first(0)));
    cluster.finish(retain(2, 86_400, unique(2)));
    cluster.finish(retain(2, 600, first(0)));
    assertRetentionOnEveryNode(86_400);

    cluster.finish(retain(3, 600, first(secondsLater)));

    assertRetentionOnEveryNode(600);
  }

  /** A slow clock makes the same request as an earlier attempt that was held up. */
  @Test
  void aChangeWithNoIdWaitsUntilItsClockReachesThatOfAnEqualOne() {
    cluster.create(1, "jobs");
    cluster.finish(retain(1, 600, doubtful(0, 30)));
    cluster.finish(retain(2, 600, doubtful(0, 0)));
    cluster.finish(retain(2, 60, unique(1)));

    assertThat(cluster.refusal(retain(3, 600, doubtful(0, 29)))).isEqualTo(Refusal.OVERTAKEN);
    assertRetentionOnEveryNode(60);
    cluster.finish(retain(3, 600, doubtful(0, 30)));
    assertRetentionOnEveryNode(600);
  }

  @Test
  void forksThatAllCreateOneQueueUnderOneIdNeedNotEachWriteANote() {
    var queue = cluster.create(1, "jobs");
    long before = cluster.create(1, "before").version();

    for (int fork = 0; fork < 30; fork++) {
      var call = doubtful(1, 0);
      Queue found =
          cluster.on(
              1 + fork % 3,
              node -> node.directory().create(ACCOUNT, "jobs", queue.settings(), _ -> {}, call));
      assertThat(found).isEqualTo(queue);
    }

    assertThat(cluster.create(1, "after").version() - before).isLessThan(10);
  }

  @Test
  void anotherAccountsFloodPushesOutNoNotes() {
    cluster.create(1, "jobs");
    cluster.finish(delete(1, unique(1)));
    var recreated = cluster.create(1, "jobs");
    cluster.on(1, node -> node.directory().create(ACCOUNT + 1, "busy", TestCluster.SETTINGS));
    LongFunction<CallStamp> inSameRow = i -> unique(1 + (i << 20));
    LongFunction<Long> tag =
        i ->
            cluster
                .<Queue>on(
                    1,
                    node ->
                        node.directory()
                            .update(ACCOUNT + 1, "busy", old -> old, inSameRow.apply(i)))
                .version();
    long newest = LongStream.rangeClosed(1, 200).map(tag::apply).max().orElseThrow();

    cluster.finish(delete(3, unique(1)));

    assertThat(cluster.lookUp(2, "jobs")).isEqualTo(recreated);
    assertThat(tag.apply(200)).isEqualTo(newest);
    assertThat(tag.apply(1)).isEqualTo(newest);
  }

  @Test
  void aRetriedRemovalSparesANewTenantOfThatName() {
    createTenant(10);
    cluster.on(1, node -> node.tenants().remove("acme", unique(1)));
    createTenant(11);

    Tenant removed = cluster.on(2, node -> node.tenants().remove("acme", unique(1)));
    assertThat(removed.account()).isEqualTo(10);

    Tenant next = cluster.on(2, node -> node.tenants().remove("acme", doubtful(0, 0)));
    assertThat(next.account()).isEqualTo(11);
    createTenant(12);
    assertThat(cluster.refusal(3, node -> node.tenants().remove("acme", doubtful(0, 1))))
        .isEqualTo(Refusal.MAY_BE_RETRY);
  }

  @ParameterizedTest
  @CsvSource({"0, 60", "2, 315"})
  void aRemovalInDoubtSucceedsForAWhileIfItsTenantIsGone(int number, int seconds) {
    createTenant(10);
    cluster.on(1, node -> node.tenants().remove("acme", doubtful(number, 0)));

    Tenant gone = cluster.on(2, node -> node.tenants().remove("acme", doubtful(number, seconds)));

    assertThat(gone.account()).isEqualTo(10);
    assertThat(
            cluster.refusal(
                3, node -> node.tenants().remove("acme", doubtful(number, seconds + 1))))
        .isEqualTo(Refusal.NO_SUCH_TENANT);
  }

  @Test
  void aRetriedRevocationSucceedsAndANewOneIsRejected() {
    createTenant(10);
    assertThat(cluster.finish(revoke(1, unique(1))).map(TenantKey::id)).hasValue("KEY10");

    assertThat(cluster.finish(revoke(2, unique(1)))).isEmpty();
    assertRejected(revoke(3, unique(2)));
  }

  @ParameterizedTest
  @CsvSource({"0, 60", "2, 315"})
  void aRevocationInDoubtSucceedsForAWhile(int number, int seconds) {
    createTenant(10);
    cluster.finish(revoke(1, doubtful(number, 0)));

    assertThat(cluster.finish(revoke(2, doubtful(number, seconds)))).isEmpty();
    assertRejected(revoke(3, doubtful(number, seconds + 1)));
  }

  @Test
  void aNameStaysFreeUntilEveryOlderCallCanBeToldByItsAge() {
    cluster.create(2, "jobs");
    cluster.on(1, node -> node.directory().delete(ACCOUNT, "jobs", doubtful(1, 0)));
    var clock = cluster.node(2).backend(0).loop();
    long deletedMillis = clock.nowMillis();

    cluster.create(2, "jobs");

    assertThat(clock.nowMillis() - deletedMillis).isBetween(3_000L, 4_000L);
  }

  @Test
  void aLoneNodeDoesNotWaitAndKnowsWhichCallsBeganBefore() {
    var lone = new TestCluster(1, 1, 3);
    var directory = lone.node(1).backend(0).directory();
    var first = lone.create(1, "jobs");
    assertThat(directory.wasReplacedAtOnceSince(first, 0)).isFalse();
    lone.on(1, node -> node.directory().delete(ACCOUNT, "jobs"));
    long deletedMillis = lone.simulation.nowMillis();

    var next = lone.create(1, "jobs");

    assertThat(lone.simulation.nowMillis() - deletedMillis).isLessThan(CallLimits.PROMPT_MILLIS);
    assertThat(directory.wasReplacedAtOnceSince(next, first.version())).isTrue();
    assertThat(directory.wasReplacedAtOnceSince(next, directory.revision())).isFalse();
  }

  @Test
  void aPurgeInDoubtTakesNothingFromAnyPartEvenAfterAWidening() {
    cluster.create(1, "jobs");
    var wide = widen(2);
    cluster.finish(purge(wide));
    var wider = widen(3);
    for (var part : wider.parts())
      cluster.on(2, node -> node.queues().call(wider, part, cluster.sendOf("newer")));

    assertThat(cluster.refusal(purge(wider))).isEqualTo(Refusal.MAY_BE_RETRY);
    assertThat(visible(wider)).isEqualTo(3);

    cluster.simulation.runFor(60_000);
    cluster.finish(purge(wider));
    assertThat(visible(wider)).isZero();
  }

  @Test
  void onlyAPurgeThatHasBegunOnAQueueCanBeFinishedThere() {
    var queue = cluster.create(1, "jobs");
    cluster.on(1, node -> WideCalls.purge(node.queues(), queue, new DedupKey(1, 1, 0)));
    cluster.send(1, queue, "newer");

    cluster.on(
        2,
        node ->
            WideCalls.purge(
                node.queues(), queue, new Call.Purge(new DedupKey(1, 1, 0), null, false)));

    assertThat(
            cluster.refusal(
                cluster.begin(
                    2,
                    node ->
                        WideCalls.purge(
                            node.queues(),
                            queue,
                            new Call.Purge(new DedupKey(2, 2, 0), null, false)))))
        .isEqualTo(Refusal.MAY_BE_RETRY);
    assertThat(visible(queue)).isEqualTo(1);
  }

  /** A node's copy of the catalog may be behind, but then the shard must refuse its route. */
  private void assertRetentionOnEveryNode(int seconds) {
    for (int node = 1; node <= 3; node++) {
      var route = cluster.lookUp(node, "jobs");
      var check = cluster.call(node, route, new Call.Check());
      cluster.simulation.runUntil(check::isDone);
      if (check.isCompletedExceptionally()) {
        assertThat(cluster.refusal(check)).isEqualTo(Refusal.STALE_ROUTE);
        route = cluster.lookUp(node, "jobs");
      }
      assertThat(route.settings().rules().retentionSeconds()).isEqualTo(seconds);
    }
  }

  /** Likewise. */
  private void assertGoneOnEveryNode() {
    for (int id = 1; id <= 3; id++) {
      var route = cluster.<Queue>begin(id, node -> node.directory().queue(ACCOUNT, "jobs"));
      cluster.simulation.runUntil(route::isDone);
      if (!route.isCompletedExceptionally()) {
        assertThat(cluster.refusal(cluster.call(id, route.join(), new Call.Check())))
            .isEqualTo(Refusal.STALE_ROUTE);
        route = cluster.begin(id, node -> node.directory().queue(ACCOUNT, "jobs"));
      }
      assertThat(cluster.refusal(route)).isEqualTo(Refusal.NO_SUCH_QUEUE);
    }
  }

  private static CallStamp unique(long hash) {
    return new CallStamp(hash, AttemptTag.ANY, NOW_SECONDS);
  }

  private static CallStamp first(int secondsLater) {
    long seconds = NOW_SECONDS + secondsLater;
    return new CallStamp(1, AttemptTag.first(seconds), seconds);
  }

  private CallStamp doubtful(int number, int secondsLater) {
    return new CallStamp(-1, AttemptTag.doubtful(number, ++requests), NOW_SECONDS + secondsLater);
  }

  private CompletableFuture<Boolean> delete(int via, CallStamp call) {
    return cluster.begin(via, node -> node.directory().delete(ACCOUNT, "jobs", call));
  }

  private CompletableFuture<Queue> retain(int via, int seconds, CallStamp call) {
    UnaryOperator<QueueSettings> change =
        old -> old.with(draft -> draft.retentionSeconds = seconds);
    return cluster.begin(via, node -> node.directory().update(ACCOUNT, "jobs", change, call));
  }

  private CompletableFuture<Queue> failWith(RuntimeException refusal, CallStamp call) {
    UnaryOperator<QueueSettings> change =
        _ -> {
          throw refusal;
        };
    return cluster.begin(2, node -> node.directory().update(ACCOUNT, "jobs", change, call));
  }

  private CompletableFuture<Queue> create(CallStamp call) {
    return cluster.begin(
        1, node -> node.directory().create(ACCOUNT, "jobs", TestCluster.SETTINGS, _ -> {}, call));
  }

  private CompletableFuture<Optional<TenantKey>> revoke(int via, CallStamp call) {
    return cluster.begin(
        via,
        node ->
            node.tenants()
                .revokeKey("KEY10", call)
                .thenApply(revoked -> Optional.ofNullable(revoked.key())));
  }

  private void assertRejected(CompletableFuture<?> call) {
    cluster.simulation.runUntil(call::isDone);
    assertThat(call.exceptionNow()).isInstanceOf(RejectedException.class);
  }

  private Queue widen(int width) {
    return cluster.on(
        1, node -> node.directory().update(ACCOUNT, "jobs", old -> old.withWidth(width)));
  }

  private CompletableFuture<?> purge(Queue route) {
    var key = new DedupKey(1, 1, AttemptTag.doubtful(AttemptTag.ANONYMOUS, ++requests));
    return cluster.begin(3, node -> WideCalls.purge(node.queues(), route, key));
  }

  private long visible(Queue route) {
    return cluster.<Reply.Counts>on(3, node -> WideCalls.count(node.queues(), route)).visible();
  }

  private void createTenant(long account) {
    var key =
        new TenantKey(
            "KEY" + account, Bytes.utf8("sealed"), account, Scope.ALL, 0, TenantKey.NEVER);
    cluster.on(1, node -> node.tenants().create(new Tenant("acme", account), key));
  }
}
