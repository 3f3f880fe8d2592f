package com.tidewell.tideq.gateway;

import static com.tidewell.tideq.gateway.SdkRequests.BOTO;
import static com.tidewell.tideq.gateway.SdkRequests.BOTO_2021;
import static com.tidewell.tideq.gateway.SdkRequests.CPP;
import static com.tidewell.tideq.gateway.SdkRequests.DOTNET;
import static com.tidewell.tideq.gateway.SdkRequests.JOBS;
import static com.tidewell.tideq.gateway.SdkRequests.NO_ID;
import static com.tidewell.tideq.gateway.SdkRequests.SEND;
import static com.tidewell.tideq.gateway.SdkRequests.attempt;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.gateway.settings.SettingsEditor;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How purges are told from their retries, and what keeps a late call from a name's next queue. */
class RetriedPurgeTest {
  private final TestNode node = new TestNode();

  @BeforeEach
  void createQueue() {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
  }

  @Test
  void purgesWithNoIdShareAHashAndNothingElse() {
    node.call("PurgeQueue", JOBS);
    node.call("PurgeQueue", JOBS);

    var keys = node.shards.callsOf(Call.Purge.class).stream().map(Call.Purge::key).toList();
    assertThat(keys).doesNotHaveDuplicates().allMatch(key -> AttemptTag.isAnonymous(key.attempt()));
    assertThat(keys.getLast().high()).isEqualTo(keys.getFirst().high());
  }

  @Test
  void aPurgeThatMayHaveBeenMeantForADeletedQueueSparesItsSuccessor() {
    String replayedByAProxy = node.request("PurgeQueue", JOBS, attempt(BOTO, 1));
    node.loop.runFor(5_000);
    node.catalog.deletedSeconds = node.loop.wallMillis() / 1000;
    assertThat(node.call("PurgeQueue", JOBS).status()).as("while it is empty").isEqualTo(200);
    node.call("SendMessage", SEND);

    assertThat(List.of(node.exchange(replayedByAProxy), node.call("PurgeQueue", JOBS, NO_ID)))
        .as("no purge is known to have had its effect")
        .extracting(Answer::status)
        .containsOnly(503);
    assertThat(node.shards.callsOf(Call.Purge.class)).hasSize(3).noneMatch(Call.Purge::mayBegin);
    assertThat(node.call("PurgeQueue", JOBS, attempt(BOTO, 1)).status()).isEqualTo(200);
    node.loop.runFor(61_000);
    assertThat(node.call("PurgeQueue", JOBS, NO_ID).status()).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({
    "aws-cli/2.9.19, 315",
    BOTO_2021 + ", 315",
    "aws-sdk-nodejs/2.1692.0, 315",
    "curl/8.5, 60"
  })
  void aLockOutWithNoIdOutlastsTheClientsOwnRetries(String agent, int seconds) {
    node.call("PurgeQueue", JOBS, "User-Agent", agent);
    node.call("DeleteQueue", JOBS, "User-Agent", agent);

    long purge = node.shards.callsOf(Call.Purge.class).getFirst().key().attempt();
    assertThat(List.of(purge, node.catalog.stamps.getLast().attempt()))
        .allMatch(AttemptTag::isAnonymous)
        .allMatch(tag -> AttemptTag.lockOutSeconds(tag) == seconds);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SendMessage", "PurgeQueue", "ReceiveMessage"})
  void aCallThatHasWaitedInAPausedNodeDoesNotReachAQueueThatWasMadeAgain(String action) {
    node.loop.runFor(5_000);
    var socket = node.connect();
    String late = node.request(action, SEND, attempt(BOTO, 1));
    node.catalog.deletedSeconds = node.loop.wallMillis() / 1000;
    node.loop.pauseFor(3_100);

    socket.write(late);
    node.loop.runFor(1_000);

    assertThat(socket.read().status()).isEqualTo(503);
    assertThat(node.shards.calls).isEmpty();
    node.loop.runFor(2_000);
    assertThat(node.call(action, SEND, attempt(BOTO, 1)).status()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SendMessage", "ReceiveMessage"})
  void aCallThatBeganOnALoneNodesDeletedQueueDoesNotReachTheNextOne(String action) {
    node.catalog.isAlone = true;
    node.catalog.freezeCopy();
    var _ = node.catalog.delete(FakeCatalog.TENANT.account(), "jobs");
    var _ =
        node.catalog.create(FakeCatalog.TENANT.account(), "jobs", SettingsEditor.defaults(false));

    assertThat(node.call(action, SEND, attempt(BOTO, 1)).status()).isEqualTo(503);
    assertThat(node.call(action, SEND, attempt(BOTO, 1)).status()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {BOTO, CPP})
  void aRetriedPurgeThatNoDeletedQueueHasHadIsMade(String agent) {
    node.catalog.deletedSeconds = node.loop.wallMillis() / 1000;
    node.call("SendMessage", SEND);

    assertThat(node.call("PurgeQueue", JOBS, attempt(agent, 2)).status()).isEqualTo(200);
    assertThat(node.shards.callsOf(Call.Purge.class)).singleElement().matches(Call.Purge::mayBegin);
  }

  @Test
  void aPurgeWithAnIdHasOneKeyInEveryQueueOfItsName() {
    node.call("PurgeQueue", JOBS, attempt(CPP, 1));
    node.call("DeleteQueue", JOBS);
    node.call("CreateQueue", "{'QueueName':'jobs'}");
    node.call("CreateQueue", "{'QueueName':'other'}");
    node.call("PurgeQueue", JOBS, attempt(CPP, 2));
    node.call("PurgeQueue", "{'QueueUrl':'other'}", attempt(CPP, 1));
    node.call("PurgeQueue", JOBS, NO_ID);

    var hashes =
        node.shards.callsOf(Call.Purge.class).stream()
            .map(purge -> Optional.ofNullable(purge.byName()).map(DedupKey::high))
            .toList();
    assertThat(hashes.get(1)).isPresent().isEqualTo(hashes.get(0)).isNotEqualTo(hashes.get(2));
    assertThat(hashes.get(3)).isEmpty();
  }

  @Test
  void anUnnumberedRepeatOfAPurgeSparesTheNextQueueAndANewPurgeDoesNot() {
    node.call("PurgeQueue", JOBS, attempt(DOTNET, 1));
    node.catalog.formerPurges = List.of(node.shards.callsOf(Call.Purge.class).getFirst().key());
    node.call("DeleteQueue", JOBS);
    node.call("CreateQueue", "{'QueueName':'jobs'}");
    node.call("SendMessage", SEND);

    assertThat(node.call("PurgeQueue", JOBS, attempt(DOTNET, 1)).status()).isEqualTo(403);

    node.catalog.formerPurges = List.of();
    assertThat(node.call("PurgeQueue", JOBS, attempt(DOTNET, 1)).status()).isEqualTo(200);
  }

  @Test
  void aDeletersSlowClockDoesNotLetARepeatedPurgeReachTheNextQueue() {
    String purge = node.request("PurgeQueue", JOBS, attempt(BOTO, 1));
    node.exchange(purge);
    node.catalog.formerPurges = List.of(node.shards.callsOf(Call.Purge.class).getFirst().key());
    node.loop.runFor(3_000);
    node.catalog.deletedSeconds = node.loop.wallMillis() / 1000;
    node.catalog.deletionSignedSeconds = node.catalog.deletedSeconds - 30;
    node.call("SendMessage", SEND);

    assertThat(node.exchange(purge).status()).isEqualTo(403);
  }

  @Test
  void aPurgeWithAnIdAndNoNumberIsRefusedOnlyIfTheDeletedQueueHadIt() {
    String[] repeated = {"User-Agent", BOTO, "amz-sdk-invocation-id", "one"};
    node.call("PurgeQueue", JOBS, repeated);
    node.catalog.formerPurges = List.of(node.shards.callsOf(Call.Purge.class).getFirst().key());
    node.catalog.deletedSeconds = node.loop.wallMillis() / 1000;
    node.call("SendMessage", SEND);

    assertThat(node.call("PurgeQueue", JOBS, "amz-sdk-invocation-id", "two").status())
        .isEqualTo(200);
    node.call("SendMessage", SEND);
    assertThat(node.call("PurgeQueue", JOBS, repeated).status()).isEqualTo(403);
  }

  @Test
  void aPurgeWithNoIdThatTheDeletedQueueLocksOutIsRefusedWhateverTheWallClockSays() {
    String purge = node.request("PurgeQueue", JOBS, NO_ID);
    node.exchange(purge);
    var made = node.shards.callsOf(Call.Purge.class).getFirst().key();
    node.catalog.formerPurges = List.of(made);
    node.catalog.deletedSeconds = node.loop.wallMillis() / 1000 - 800;
    node.call("SendMessage", SEND);

    assertThat(node.exchange(purge).status()).isEqualTo(403);
  }

  @Test
  void aClientWithASlowClockCanPurgeAQueueThatItHasMadeAgain() {
    node.call("SendMessage", SEND);
    node.catalog.deletionSignedSeconds = node.loop.wallMillis() / 1000;
    String purge = node.request("PurgeQueue", JOBS, attempt(BOTO, 1));
    node.loop.runFor(10_000);
    node.catalog.deletedSeconds = node.loop.wallMillis() / 1000;

    assertThat(node.exchange(purge).status()).isEqualTo(200);
  }

  @Test
  void aFirstAttemptFromTheSecondOfADeletionSparesTheNextQueue() {
    long signedSeconds = node.loop.wallMillis() / 1000;
    String held = node.request("PurgeQueue", JOBS, attempt(BOTO, 1));
    node.call("PurgeQueue", JOBS, attempt(BOTO, 2));
    node.catalog.formerPurges = List.of(node.shards.callsOf(Call.Purge.class).getFirst().key());
    node.catalog.deletedSeconds = signedSeconds;
    node.catalog.deletionSignedSeconds = signedSeconds;
    node.loop.runFor(3_500);
    node.call("SendMessage", SEND);

    node.exchange(held);

    assertThat(node.shards.callsOf(Call.Purge.class).getLast().mayBegin()).isFalse();
  }
}
