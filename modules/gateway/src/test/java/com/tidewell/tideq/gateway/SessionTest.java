package com.tidewell.tideq.gateway;

import static com.tidewell.tideq.gateway.SdkRequests.BOTO;
import static com.tidewell.tideq.gateway.SdkRequests.JOBS;
import static com.tidewell.tideq.gateway.SdkRequests.SEND;
import static com.tidewell.tideq.gateway.SdkRequests.attempt;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.api.Role;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.rate.Rates;
import com.tidewell.tideq.gateway.auth.Credentials;
import com.tidewell.tideq.gateway.auth.Session;
import com.tidewell.tideq.gateway.tenancy.Caller;
import com.tidewell.tideq.gateway.tenancy.CallerRoom;
import com.tidewell.tideq.gateway.tenancy.Callers;
import com.tidewell.tideq.gateway.tenancy.Usage;
import com.tidewell.tideq.gateway.tenancy.Vault;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SessionTest {
  private static final String TOKEN = "X-Amz-Security-Token";

  private final TestNode node = new TestNode();
  private final AccessKey role = Credentials.forRole(FakeCatalog.TENANT.account());
  private final Session session =
      Session.begin(role.id(), role.secret(), node.loop.wallMillis() / 1000 + 900);

  @BeforeEach
  void makeAQueueAndARole() {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
    var key =
        new Vault(TestNode.SECRET)
            .seal(role, Scope.ALL, 0)
            .with(
                new TenantKey.Traits(
                    "", TenantKey.NEVER, new Role("app", "https://localhost", "s", "a", "", "")));
    var _ =
        node.tenants.changeKeys(
            role.account(),
            key,
            (_, keys) -> Stream.concat(keys.stream(), Stream.of(key)).toList(),
            false,
            null);
  }

  @Test
  void sessionsStayWithinTheirRoomAndPushOutNoLastingKey() {
    var room = new CallerRoom(100 * 768);
    var busy = callersIn(room);
    var idle = callersIn(room);
    var lasting = busy.known(FakeCatalog.TENANT.id());
    var hoarded = idle.known(session.accessKey());
    var met = new LinkedHashMap<String, Caller>();

    for (int job = 0; job < 1_050; job++) {
      String id =
          Session.begin(role.id(), role.secret(), session.endSeconds() + job + 1).accessKey();
      met.put(id, busy.known(id));
      node.loop.runFor(1);
    }

    assertThat(met.values()).doesNotContainNull();
    assertThat(idle.known(session.accessKey())).isNotSameAs(hoarded);
    assertThat(busy.known(FakeCatalog.TENANT.id())).isSameAs(lasting);
    assertThat(List.copyOf(met.reversed().keySet()))
        .filteredOn(id -> Objects.equals(busy.known(id), met.get(id)))
        .hasSizeBetween(1, 100);
  }

  private Callers callersIn(CallerRoom room) {
    return new Callers(
        node.tenants, TestNode.SECRET, new Usage(), new Rates(() -> {}), room, node.loop);
  }

  @Test
  void itNeedsItsOwnTokenAndALastingKeyTakesNone() {
    var key = keyOf(session);

    assertThat(node.exchange(request("AmazonSQS.SendMessage", SEND)).status()).isEqualTo(200);
    for (String request :
        List.of(
            node.request(key, "AmazonSQS.SendMessage", SEND, attempt(BOTO, 1)),
            node.request(key, "AmazonSQS.SendMessage", SEND, TOKEN, "made-up"),
            node.request("SendMessage", SEND, TOKEN, session.token(role.secret())),
            node.request(role, "AmazonSQS.SendMessage", SEND)))
      assertThat(node.exchange(request).code()).isEqualTo("InvalidClientTokenId");
  }

  @Test
  void itsEndCannotBeMoved() {
    var longer = Session.begin(role.id(), "a guess", session.endSeconds() + 9_000);
    var key = new AccessKey(longer.accessKey(), session.secret(role.secret()), role.account());

    assertThat(
            node.exchange(
                    node.request(
                        key, "AmazonSQS.SendMessage", SEND, TOKEN, session.token(role.secret())))
                .code())
        .isEqualTo("InvalidClientTokenId");
  }

  @Test
  void atItsEndARepeatIsInDoubtAndANewCallIsRefusedByAnyClock() {
    node.loop.runFor(899_000);
    String send = request("AmazonSQS.SendMessage", SEND, attempt(BOTO, 1));
    assertThat(node.exchange(send).status()).isEqualTo(200);
    node.clientAheadMillis = 5_000;
    assertThat(node.exchange(request("AmazonSQS.SendMessage", SEND, attempt(BOTO, 1))).status())
        .isEqualTo(403);
    node.clientAheadMillis = 0;
    node.loop.runFor(2_000);

    assertThat(node.exchange(send).status()).isEqualTo(503);
    assertThat(node.exchange(request("AmazonSQS.SendMessage", SEND, attempt(BOTO, 1))).body())
        .contains("ExpiredToken")
        .doesNotContain("earlier attempt");
    assertThat(node.shards.sentKeys()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsLongPollEndsWithItsTimeOrItsRole(boolean withItsRole) {
    node.loop.runFor(890_000);
    node.shards.holding = true;
    var socket =
        node.connect()
            .write(
                request("AmazonSQS.ReceiveMessage", JOBS.replace("}", ",'WaitTimeSeconds':20}")));
    node.shards.holding = false;
    if (withItsRole) node.tenants.revokeKey(role.id()).join();
    node.loop.runFor(withItsRole ? 1_000 : 11_000);

    assertThat(socket.read().code())
        .startsWith(withItsRole ? "InvalidClientTokenId" : "ExpiredToken");
  }

  @Test
  void itMakesNoKey() {
    assertThat(
            node.exchange(request("AWSIdentityManagementV20100508.CreateAccessKey", "{}")).code())
        .isEqualTo("AccessDenied");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Action=GetCallerIdentity",
        "Action=GetCallerIdentity&Action=AssumeRoleWithWebIdentity",
        "%41ction=GetCallerIdentity&Action=AssumeRoleWithWebIdentity"
      })
  void noOtherActionIsServedWithoutASignature(String form) {
    var answer =
        node.exchange(
            "POST / HTTP/1.1\r\nHost: node.test\r\nContent-Length: "
                + form.length()
                + "\r\n\r\n"
                + form);

    assertThat(answer.body()).containsPattern("MissingAuthenticationToken|MissingParameter");
  }

  private String request(String target, String json, String... headers) {
    return node.request(
        keyOf(session),
        target,
        json,
        Stream.concat(Stream.of(headers), Stream.of(TOKEN, session.token(role.secret())))
            .toArray(String[]::new));
  }

  private AccessKey keyOf(Session begun) {
    return new AccessKey(begun.accessKey(), begun.secret(role.secret()), role.account());
  }
}
