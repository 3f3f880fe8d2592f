package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The shard says that another call took the message, as it does if the destination is another. */
class RetriedRedriveTest {
  private final TestNode node = new TestNode();

  @Test
  void thatIsFinalOnlyIfTheDestinationsNameHasKeptItsQueue() {
    node.call("CreateQueue", "{'QueueName':'failed'}");
    node.call("CreateQueue", "{'QueueName':'jobs'}");
    String arn =
        node.call("GetQueueAttributes", "{'QueueUrl':'jobs','AttributeNames':['QueueArn']}")
            .json()
            .at("/Attributes/QueueArn")
            .asString();
    String id =
        node.call("SendMessage", "{'QueueUrl':'failed','MessageBody':'order'}")
            .json()
            .path("MessageId")
            .asString();
    String message = "'QueueUrl':'failed','MessageId':'" + id + "'";
    String revision =
        node.call("GetMessage", "{" + message + "}").json().at("/Message/Revision").asString();
    String redrive = "{%s,'Revision':'%s','DestinationArn':'%s'}".formatted(message, revision, arn);
    var retry = SdkRequests.attempt(SdkRequests.BOTO, 2);

    assertThat(node.call("RedriveMessageById", redrive, retry).status()).isEqualTo(404);
    node.catalog.deletedSeconds = node.loop.wallMillis() / 1000;
    assertThat(node.call("RedriveMessageById", redrive, retry).status()).isEqualTo(503);
  }
}
