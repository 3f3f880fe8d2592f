package com.tidewell.tideq.cluster.directory;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Backend;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.topic.QueueLink;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A change stays pending, and a call about another queue would tell of it. */
class PendingTiesTest {
  enum Tie {
    SUBSCRIPTION,
    SOURCE,
    ALLOW_POLICY
  }

  private TestCluster cluster = new TestCluster(1, 6, 2);
  private final List<Integer> farNodes = cluster.hosts(1);
  private Queue near = create("near", 0, SETTINGS);

  @ParameterizedTest
  @CsvSource({
    "SUBSCRIPTION, true", "SUBSCRIPTION, false",
    "SOURCE, true", "SOURCE, false",
    "ALLOW_POLICY, true", "ALLOW_POLICY, false"
  })
  void anAnswerWaitsForTheChangeThroughLaterOnesAndARestart(Tie tie, boolean adds) {
    var far = createFar(tie, adds ? SETTINGS : tied(tie));
    var changed = adds ? tied(tie) : SETTINGS;
    farNodes.forEach(cluster::kill);
    leavePending(far, changed);
    leavePending(far, changed.with(draft -> draft.documents.put("Other", "changed")));
    cluster.kill(1);
    cluster.start(1);
    cluster.simulation.runFor(5_000);

    assertThat(cluster.refusal(1, ask(tie, far))).isEqualTo(Refusal.UNAVAILABLE);

    farNodes.forEach(cluster::start);
    cluster.awaitReady();
    cluster.on(1, ask(tie, far));
    assertThat(cluster.refusal(cluster.call(1, far, cluster.sendOf("late"))))
        .isEqualTo(Refusal.STALE_ROUTE);
  }

  @ParameterizedTest
  @EnumSource
  void itNeedsNoShardForAChangeOfSomethingElse(Tie tie) {
    var far = createFar(tie, tied(tie));
    farNodes.forEach(cluster::kill);
    leavePending(far, tied(tie).with(draft -> draft.documents.put("Other", "changed")));

    assertThat(cluster.on(1, ask(tie, far))).isNotNull();
  }

  @ParameterizedTest
  @EnumSource
  void norForAChangeThatConcernsAnother(Tie tie) {
    var far = createFar(tie, SETTINGS);
    var other = create("other", 0, SETTINGS);
    farNodes.forEach(cluster::kill);
    leavePending(far, tied(tie));

    var topics = cluster.on(1, node -> node.directory().topicsDeliveringTo(ACCOUNT + 1, 0, "", 1));
    var listed = cluster.on(1, node -> node.directory().whenSourcesFollow(other));
    var judged = cluster.on(1, node -> node.directory().whenAllowPolicyHolds(other));

    assertThat(topics).isEmpty();
    assertThat(List.of(listed, judged)).containsOnly(other);
  }

  @Test
  void manyFailedChangesOfOneQueueHoldUpNoOtherTenant() {
    var key = new TenantKey("partner", Bytes.utf8("sealed"), 9, Scope.ALL, 0, TenantKey.NEVER);
    cluster.on(1, node -> node.tenants().create(new Tenant("partner", 9), key));
    var theirs = cluster.on(1, node -> node.directory().create(9, "theirs", SETTINGS));
    nameManyDeadLetterQueues();

    var topics = cluster.on(1, node -> node.directory().topicsDeliveringTo(9, 0, "", 1));
    var listed = cluster.on(1, node -> node.directory().whenSourcesFollow(theirs));
    var judged = cluster.on(1, node -> node.directory().whenAllowPolicyHolds(near));

    assertThat(topics).isEmpty();
    assertThat(List.of(listed, judged)).containsExactly(theirs, near);
  }

  @Test
  @KnownBug("Many failed changes of a `RedrivePolicy` block `ListDeadLetterSourceQueues`")
  void norItsOwnTenantsOtherQueues() {
    nameManyDeadLetterQueues();

    var listed = cluster.begin(1, node -> node.directory().whenSourcesFollow(near));
    cluster.simulation.runUntil(listed::isDone);

    assertThat(listed).isCompletedWithValue(near);
  }

  private void nameManyDeadLetterQueues() {
    var far = createFar(Tie.SOURCE, SETTINGS);
    var targets =
        IntStream.range(0, 60).mapToObj(i -> create("dead" + i + "-", 0, SETTINGS)).toList();
    farNodes.forEach(cluster::kill);
    for (var target : targets) {
      var rule = new Rules.DeadLetter(target.parts().getFirst(), 1);
      leavePending(far, SETTINGS.withDeadLetter(target.name(), rule));
    }
  }

  @Test
  void mendingATopicsLinkKeepsWhatIsPending() {
    var tie = Tie.SUBSCRIPTION;
    var far = createFar(tie, SETTINGS);
    farNodes.forEach(cluster::kill);
    var outdated = tied(tie).with(draft -> QueueLink.to(near).broken().putInto(draft));
    leavePending(far, outdated);

    assertThat(known(far).settings()).isEqualTo(tied(tie));
    assertThat(cluster.refusal(1, ask(tie, far))).isEqualTo(Refusal.UNAVAILABLE);
  }

  private Function<Backend, CompletableFuture<Object>> ask(Tie tie, Queue far) {
    return node ->
        switch (tie) {
          case SUBSCRIPTION ->
              node.directory().topicsDeliveringTo(ACCOUNT, 0, "", 1).thenApply(each -> each);
          case SOURCE -> node.directory().whenSourcesFollow(near).thenApply(each -> each);
          case ALLOW_POLICY -> node.directory().whenAllowPolicyHolds(far).thenApply(each -> each);
        };
  }

  private QueueSettings tied(Tie tie) {
    return switch (tie) {
      case SUBSCRIPTION ->
          SETTINGS.with(draft -> {
            draft.documents.put(Topics.SUBSCRIPTION_KEY + ACCOUNT + ":" + near.name(), "id");
            QueueLink.to(near).putInto(draft);
          });
      case SOURCE ->
          SETTINGS.withDeadLetter(near.name(), new Rules.DeadLetter(near.parts().getFirst(), 1));
      case ALLOW_POLICY ->
          SETTINGS.with(draft -> draft.documents.put(QueueSettings.REDRIVE_ALLOW_POLICY, "deny"));
    };
  }

  private void leavePending(Queue far, QueueSettings settings) {
    long before = known(far).version();
    assertThat(
            cluster.refusal(1, node -> node.directory().update(ACCOUNT, far.name(), _ -> settings)))
        .isEqualTo(Refusal.UNAVAILABLE);
    assertThat(known(far).version()).isGreaterThan(before);
  }

  private Queue known(Queue queue) {
    return cluster.node(1).backend(1).directory().allKnown(ACCOUNT, queue.name()).getFirst();
  }

  private Queue createFar(Tie tie, QueueSettings settings) {
    var far = create(tie == Tie.SUBSCRIPTION ? Topics.entryName("far") : "far", 1, SETTINGS);
    return cluster.on(1, node -> node.directory().update(ACCOUNT, far.name(), _ -> settings));
  }

  private Queue create(String prefix, int shard, QueueSettings settings) {
    for (int i = 0; ; i++) {
      String name = prefix + i;
      var queue = cluster.on(1, node -> node.directory().create(ACCOUNT, name, settings));
      if (TestCluster.shardOf(queue) == shard) return queue;
    }
  }
}
