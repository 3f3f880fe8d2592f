package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.gateway.auth.Credentials;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

  private Answer admin(String action, String request) {
    return node.exchange(node.request(ADMIN, "TideqAdmin." + action, request));
  }
}
