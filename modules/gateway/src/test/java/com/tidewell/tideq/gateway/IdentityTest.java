package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.AccessKey;
import org.junit.jupiter.api.Test;

class IdentityTest {
  private static final String ASK = "Action=GetCallerIdentity&Version=2011-06-15";

  private final TestNode node = new TestNode();

  @Test
  void aKeyLearnsItsAccount() {
    node.service = "sts";
    node.region = "cn-north-1";

    assertThat(node.query(ASK).body())
        .contains(
            "<GetCallerIdentityResult><Arn>arn:aws-cn:iam::111122223333:root</Arn>",
            "<Account>111122223333</Account>");
  }

  @Test
  void oneKeySignsForSeveralRegionsInAnyOrderAndAWrongSecretForNone() {
    var forged = new AccessKey(FakeCatalog.TENANT.id(), "wrong", FakeCatalog.TENANT.account());
    for (char region : "abababcabccba".toCharArray()) {
      node.region = "eu-" + region + "-1";

      assertThat(node.call("ListQueues", "{}").status()).isEqualTo(200);
      assertThat(node.exchange(node.request(forged, "AmazonSQS.ListQueues", "{}")).code())
          .isEqualTo("SignatureDoesNotMatch");
    }
  }

  @Test
  void aSignatureIsGoodOnlyForItsOwnService() {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
    assertThat(node.query(ASK).code()).isEqualTo("InvalidAction");

    node.service = "sts";
    assertThat(node.query("Action=AssumeRole").code()).isEqualTo("InvalidAction");
    assertThat(node.query("Action=ListQueues").code()).isEqualTo("InvalidAction");
    assertThat(node.call("ReceiveMessage", "{'QueueUrl':'jobs'}").code())
        .isEqualTo("InvalidAction");

    node.service = "s3";
    assertThat(node.query(ASK).code()).isEqualTo("SignatureDoesNotMatch");
  }
}
