package com.tidewell.tideq.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.base.ClusterClock;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.http.SdkHttpMethod;

class SignatureTest {
  private final TestNode node = new TestNode();
  private final String request = node.request("ListQueues", "{'QueueNamePrefix':'a'}");

  @ParameterizedTest
  @CsvSource({
    "\"a\"}, \"b\"}, SignatureDoesNotMatch",
    "ListQueues, PurgeQueue, SignatureDoesNotMatch",
    "node.test, evil.test, SignatureDoesNotMatch",
    "POST /, POST /other, SignatureDoesNotMatch",
    "eu-west-1, us-east-1, SignatureDoesNotMatch",
    "/sqs/, /sns/, SignatureDoesNotMatch",
    "TENANTKEY, STRANGERKEY, SignatureDoesNotMatch",
    "TENANTKEY, NOBODY, InvalidClientTokenId",
    "Authorization, Whatever, MissingAuthenticationToken",
    ";x-amz-target, '', IncompleteSignature",
    "host;, host;host;, IncompleteSignature",
    "X-Amz-Date, X-Other, IncompleteSignature"
  })
  void aChangedRequestIsRefusedEvenOnceItsKeyIsCached(String from, String to, String code) {
    assertThat(node.exchange(request).status()).isEqualTo(200);
    assertThat(node.exchange(request.replace(from, to)).code()).isEqualTo(code);
  }

  @Test
  void aSignatureLastsFifteenMinutes() {
    node.loop.runFor(900_000);
    assertThat(node.exchange(request).status()).isEqualTo(200);
    node.loop.runFor(1_000);
    assertThat(node.exchange(request).body()).contains("Signature expired");
  }

  @Test
  void aNodeWhoseDateNobodyConfirmsCallsNoSignatureExpired() {
    node.catalog.ready = false;
    node.loop.stepWallClock(1_200_000);

    assertThat(node.exchange(request).status()).isEqualTo(503);
  }

  @Test
  void aNodeWhoseClockJumpsServesByItsPeers() {
    var peers = List.of(new ClusterClock.Sender(), new ClusterClock.Sender());
    for (var peer : List.of(peers, peers))
      peer.forEach(each -> node.loop.clusterClock().hear(each, node.loop.clusterClock().reading()));
    node.loop.stepWallClock(1_200_000);

    assertThat(node.exchange(request).status()).isEqualTo(200);
  }

  @Test
  void headersWithSpacesAndRepeatsAreSignedAsTheSdkDoes() {
    assertThat(node.call("ListQueues", "{}", "X-Note", "a   b", "X-Note", "c").status())
        .isEqualTo(200);
  }

  @Test
  void aGetOnTheQueuesPathIsSignedAsTheSdkDoes() {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
    var get =
        TestNode.head("/111122223333/jobs")
            .method(SdkHttpMethod.GET)
            .putRawQueryParameter("MessageBody", "a b+c/é~*")
            .putRawQueryParameter("Action", "SendMessage");

    assertThat(node.exchange(node.sign(FakeCatalog.TENANT, get, new byte[0])).status())
        .isEqualTo(200);
    assertThat(node.call("ReceiveMessage", "{'QueueUrl':'jobs'}").text("/Messages/0/Body"))
        .isEqualTo("a b+c/é~*");
  }

  @Test
  void theAdminKeyAndTenantKeysCannotStandInForEachOther() {
    var admin = Gateway.adminKey(TestNode.SECRET);
    assertThat(node.exchange(node.request(FakeCatalog.TENANT, "TideqAdmin.Status", "{}")).code())
        .isEqualTo("AccessDenied");
    assertThat(node.exchange(node.request(admin, "AmazonSQS.ListQueues", "{}")).code())
        .isEqualTo("AccessDenied");
  }

  @Test
  void aNewTenantsKeyWorksAndKeepsTheAccountAskedFor() {
    var admin = Gateway.adminKey(TestNode.SECRET);
    var made =
        node.exchange(
            node.request(
                admin, "TideqAdmin.CreateTenant", "{'name':'acme','accountId':'000000000042'}"));
    var key = new AccessKey(made.text("/accessKey"), made.text("/secretKey"), 42);

    var created = node.exchange(node.request(key, "AmazonSQS.CreateQueue", "{'QueueName':'jobs'}"));

    assertThat(created.text("/QueueUrl")).isEqualTo("http://node.test/000000000042/jobs");
  }
}
