package com.tidewell.tideq.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.gateway.auth.Credentials;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of the members that an action does not know. */
class MembersTest {
  private static final AccessKey ADMIN = Credentials.founding(TestNode.SECRET);

  private final TestNode node = new TestNode();

  @BeforeEach
  void createQueue() {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
  }

  @Test
  void aMisspeltMemberIsRefusedWithTheRightNamesAndChangesNothing() {
    long version = node.tenants.version();

    var refused = admin("CreateTenant", "{'name':'acme','AccountId':'000000000007'}");

    assertThat(refused.code()).isEqualTo("InvalidParameterValue");
    assertThat(refused.body()).contains("has no member AccountId. It takes name, accountId.");
    assertThat(node.tenants.version()).isEqualTo(version);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'tenant':'t','Rights':['send']}",
        "{'tenant':'t','scope':{'rights':['send']}}",
        "{'tenant':'t','rights':[{'send':true}]}",
        "{'tenant':'t','rights':['send'],'rights':['manage']}",
        "{'tenant':'t','Action':'CreateKey'}"
      })
  void noLimitOfAKeyIsPassedOver(String request) {
    assertThat(admin("CreateKey", request).code()).isEqualTo("InvalidParameterValue");
  }

  @Test
  void anExtensionTakesTheEnvelopeOfAFormAndNothingElse() {
    String list = "Action=ListMessages&Version=2012-11-05&QueueUrl=jobs";
    String search = "Action=SearchMessages&QueueUrl=jobs&Attribute.1.Name=a";

    assertThat(node.query(list).code()).isEmpty();
    assertThat(node.query(list + "&maxResults=1").body()).contains("no member maxResults");
    assertThat(node.query(search + "&Attribute.1.value=b").body()).contains("no member value");
  }

  @Test
  void aLimitInTheUrlOfAJsonCallIsNotPassedOver() {
    long version = node.tenants.version();

    var refused = jsonTo("/?prefix=a", ADMIN, "TideqAdmin.CreateKey", "{'tenant':'t'}");

    assertThat(refused.code()).isEqualTo("InvalidParameterValue");
    assertThat(refused.body()).contains("prefix", "in its body");
    assertThat(node.tenants.version()).isEqualTo(version);
  }

  @ParameterizedTest
  @CsvSource({
    "ListMessages, /?MaxResults=1, 400",
    "ListMessages, /?Action=ListMessages&X-Amz-Expires=60, 200",
    "GetQueueAttributes, /?MaxResults=1, 200"
  })
  void theUrlOfAnExtensionHoldsOnlyAnEnvelope(String action, String url, int status) {
    var answer = jsonTo(url, FakeCatalog.TENANT, "AmazonSQS." + action, "{'QueueUrl':'jobs'}");

    assertThat(answer.status()).isEqualTo(status);
  }

  @ParameterizedTest
  @CsvSource({
    "/, QueueUrl=other, QueueUrl",
    "/?QueueUrl=other, Version=1, QueueUrl",
    "/, Attribute.1.Name=a&Attribute.1.Value=b&Attribute.1.Value=c, Attribute.1.Value",
    "/, Attribute.1.Name=a&Attribute.1.Value=b&Attribute.2.Name=a&Attribute.2.Value=c, Attributes"
  })
  void aFieldWithTwoValuesIsRefused(String url, String fields, String named) {
    String form = fields + "&Action=SearchMessages&QueueUrl=jobs";

    var refused =
        node.exchange(node.sign(FakeCatalog.TENANT, TestNode.head(url), form.getBytes(UTF_8)));

    assertThat(refused.body()).contains("parameter " + named + " is invalid", "given twice");
  }

  @Test
  void aFieldMayBeRepeatedAsItWas() {
    assertThat(node.query("Action=ListMessages&QueueUrl=jobs&Action=ListMessages").code())
        .isEmpty();
  }

  @Test
  void anActionOfSqsTakesTheLastOfTwoValuesInAFormOfAnySize() {
    for (int count = 245; count < 260; count++) {
      String padding = IntStream.range(0, count).mapToObj(i -> "&f" + i).collect(joining());
      String form = "QueueName=other" + padding + "&QueueName=jobs&Action=GetQueueUrl";

      var fresh = new TestNode();
      fresh.call("CreateQueue", "{'QueueName':'jobs'}");
      assertThat(fresh.query(form).code()).isEmpty();
    }
  }

  @Test
  void anActionOfSqsIgnoresThemAsSqsDoes() {
    assertThat(node.call("GetQueueUrl", "{'QueueName':'jobs','Later':{'a':1}}").code()).isEmpty();
  }

  @Test
  void anEmptyMapInAFormHidesNoEntriesInAnyOrder() {
    var fields = List.of("Tag=", "Tags.1.Key=k", "Tags.1.Value=v", "QueueUrl=jobs");

    assertThat(Collections2.permutations(fields))
        .allSatisfy(order ->
            assertThat(node.query("Action=TagQueue&" + String.join("&", order)).code()).isEmpty());
    assertThat(node.call("ListQueueTags", "{'QueueUrl':'jobs'}").text("/Tags/k")).isEqualTo("v");
  }

  private Answer jsonTo(String url, AccessKey key, String target, String json) {
    var head =
        TestNode.head(url)
            .putHeader("X-Amz-Target", target)
            .putHeader("Content-Type", "application/x-amz-json-1.0");
    return node.exchange(node.sign(key, head, json.replace('\'', '"').getBytes(UTF_8)));
  }

  private Answer admin(String action, String request) {
    return node.exchange(node.request(ADMIN, "TideqAdmin." + action, request));
  }
}
