package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.api.AlreadySoException;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.gateway.settings.Policy;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.settings.SettingsEditor;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Different changes under one invocation ID, from processes that share a checkpoint. */
class ClonedChangeTest {
  private static final String[] CLONE = {
    "User-Agent", "aws-sdk-kotlin/1.6.62 ua/2.1 api/sqs#1.6.62 lang/kotlin",
    "amz-sdk-invocation-id", "id-1",
    "amz-sdk-request", "attempt=1; max=3"
  };

  private final TestNode node = new TestNode();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "TagQueue | 'Tags':{'owner':'?'}",
        "UntagQueue | 'TagKeys':['?']",
        "AddPermission | 'Label':'a','AWSAccountIds':['00000000000?'],'Actions':['SendMessage']",
        "RemovePermission | 'Label':'?'"
      })
  void onlyEqualChangesAreOneCall(String action, String parameters) {
    node.call("CreateQueue", "{'QueueName':'jobs'}");

    callAsClones(action, "{'QueueUrl':'jobs'," + parameters + "}");

    assertOnlyTheLastDiffers(node.catalog.stamps);
  }

  @ParameterizedTest
  @ValueSource(strings = {"'Attributes':{'DelaySeconds':'?'}", "'tags':{'owner':'?'}"})
  void onlyEqualCreationsAreOneCall(String parameters) {
    callAsClones("CreateQueue", "{'QueueName':'jobs'," + parameters + "}");

    assertOnlyTheLastDiffers(node.catalog.creations);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {"TagQueue | ,'Tags':{'owner':'a'}", "DeleteQueue | \"\""})
  void anEqualChangeIsInDoubtAndSoNeverSkippedInSilence(String action, String parameters) {
    node.call("CreateQueue", "{'QueueName':'jobs'}");

    node.call(action, "{'QueueUrl':'jobs'" + parameters + "}", CLONE);

    assertThat(node.catalog.stamps.getLast().attempt()).matches(AttemptTag::isDoubtful);
  }

  @Test
  void soIsAPurge() {
    node.call("CreateQueue", "{'QueueName':'jobs'}");

    node.call("PurgeQueue", "{'QueueUrl':'jobs'}", CLONE);

    var purge = node.shards.callsOf(Call.Purge.class).getFirst();
    assertThat(purge.key().attempt()).matches(AttemptTag::isDoubtful);
  }

  @Test
  void onlyAGrantThatIsThereAsAskedOrNotThereIsAlreadySo() {
    var none = SettingsEditor.defaults(false);
    List<String> accounts = List.of("000000000001", "000000000002");
    var jobs = new QueueName(1, "jobs");
    var policy = Policy.adding(none, jobs, "r", "a", accounts, List.of("SendMessage"));
    var granted = new SettingsEditor(jobs, none).set(policy).settings();

    assertThatThrownBy(
            () -> Policy.adding(granted, jobs, "r", "a", accounts, List.of("SendMessage")))
        .isInstanceOf(AlreadySoException.class);
    assertThatThrownBy(() -> Policy.adding(granted, jobs, "r", "a", accounts, List.of("*")))
        .isInstanceOf(SqsException.class);
    assertThatThrownBy(() -> Policy.removing(none, "a")).isInstanceOf(AlreadySoException.class);
  }

  private void callAsClones(String action, String body) {
    for (String value : List.of("1", "1", "2"))
      node.exchange(node.request(action, body.replace("?", value), CLONE));
  }

  private static void assertOnlyTheLastDiffers(List<CallStamp> calls) {
    assertThat(calls.get(1).hash())
        .isEqualTo(calls.get(0).hash())
        .isNotEqualTo(calls.get(2).hash());
  }
}
