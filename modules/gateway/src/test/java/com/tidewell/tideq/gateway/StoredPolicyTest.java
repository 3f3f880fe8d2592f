package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A policy that 0.2.0 admitted and enforced, and that 0.3.0 could not read. */
class StoredPolicyTest {
  private static final String POLICY =
      "{'Statement':{'Effect':'Allow','Principal':{'AWS':'444455556666'},'Action':'sqs:SendMessage',"
          + "'Resource':'arn:aws:sqs:${region}:111122223333:jobs'}}";
  private static final String DECLARATION =
      "{'QueueName':'jobs','Attributes':{'Policy':'" + POLICY.replace("'", "\\'") + "'}}";
  private static final String SEND = "{'QueueUrl':'/111122223333/jobs','MessageBody':'a'}";

  @Test
  void itIsStillEnforcedAndItsQueueCanBeDeclaredChangedAndDeleted() {
    var node = new TestNode();
    node.call("CreateQueue", "{'QueueName':'jobs'}");
    node.catalog
        .update(
            FakeCatalog.TENANT.account(),
            "jobs",
            old -> old.with(draft -> draft.documents.put("Policy", POLICY.replace('\'', '"'))),
            null)
        .join();

    assertThat(node.call("SendMessage", SEND).code()).isEmpty();
    assertThat(
            node.exchange(node.request(FakeCatalog.STRANGER, "AmazonSQS.SendMessage", SEND)).code())
        .isEmpty();
    assertThat(node.call("CreateQueue", DECLARATION).code()).isEmpty();
    String grant =
        "{'QueueUrl':'jobs','Label':'a','AWSAccountIds':['000000000001'],'Actions':['*']}";
    assertThat(node.call("AddPermission", grant).code()).isEmpty();
    assertThat(node.call("DeleteQueue", "{'QueueUrl':'jobs'}").code()).isEmpty();
  }
}
