package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.tidewell.tideq.acceptance.Wire.Protocol;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.client.Credentials;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Every action against every guard. Each test raises one guard, and says which rows of {@code
 * guards.txt} pass it. Those must succeed, and all others must be refused and change nothing.
 */
@Timeout(240)
class GuardsTest {
  private static final String DENIED = "AccessDenied|AuthorizationError";
  private static final String DENIED_OR_HIDDEN =
      DENIED + "|NotFound|QueueDoesNotExist|NonExistentQueue";
  private static final String UNKNOWN_KEY = "InvalidClientTokenId";

  private static DevCluster cluster;
  private static Wire wire;
  private GuardedApp app;
  private Map<String, String> extraMembers = Map.of();

  /** Unless a test chooses, each service is called as its SDKs call it. */
  private Function<GuardedAction, Protocol> protocols =
      action -> action.name().matches("(SNS|STS|IAM).*") ? Protocol.QUERY : Protocol.JSON;

  @BeforeAll
  static void start() throws Exception {
    cluster = DevCluster.start(1, "--shards", "2");
    wire = new Wire(cluster.endpoint(1));
  }

  @AfterAll
  static void stop() throws Exception {
    wire.close();
    cluster.close();
  }

  @BeforeEach
  void makeAnApp() {
    app = new GuardedApp(cluster, wire);
  }

  @AfterEach
  void closeIt() {
    app.close();
  }

  @Test
  void everyActionThatANodeServesHasARow() {
    assertThat(GuardedAction.all())
        .map(GuardedAction::name)
        .containsExactlyInAnyOrderElementsOf(Wire.servedActions());
  }

  @ParameterizedTest
  @CsvSource({
    "send,JSON",
    "receive,JSON",
    "manage,JSON",
    "send,QUERY",
    "receive,QUERY",
    "manage,QUERY",
    "watch,JSON"
  })
  void aKeyHasOnlyItsRight(String right, Protocol protocol) {
    protocols = _ -> protocol;

    check(
        app.owner,
        ownersKey("rights", List.of(right)),
        DENIED,
        action -> List.of("any", right).contains(action.right()));
  }

  @Test
  void aKeyDoesEverythingWithinItsPrefixButReadItsWholeTenantsUsage() {
    check(
        app.owner,
        ownersKey("prefix", "app-"),
        DENIED,
        action -> !action.name().equals("SQS.GetUsage"));
  }

  @ParameterizedTest
  @EnumSource
  void aKeyUsesAndSeesNothingBeyondItsPrefix(Protocol protocol) {
    protocols = _ -> protocol;
    var key = ownersKey("prefix", "other-");

    check(app.owner, key, DENIED, action -> !action.namesAQueueOrTopic());
    assertThat(GuardedAction.ofTenants())
        .filteredOn(action -> !action.namesAQueueOrTopic())
        .allSatisfy(
            action -> assertThat(call(app.owner, key, action).body()).doesNotContain("app-"));
  }

  @Test
  void aRevokedKeyDoesNothing() {
    var key = ownersKey("prefix", "");
    cluster.admin("RevokeKey", Map.of("accessKey", key.accessKey()));

    check(app.owner, key, UNKNOWN_KEY, _ -> false);
  }

  @ParameterizedTest
  @EnumSource
  void aStrangerReachesNothing(Protocol protocol) {
    protocols = _ -> protocol;

    check(app.partner, DENIED_OR_HIDDEN, action -> action.reaches("self"));
  }

  @Test
  void aGrantOfEverythingGivesOnlyWhatCanBeShared() {
    app.setPolicies("Allow", "$partner");

    check(app.partner, DENIED_OR_HIDDEN, action -> action.reaches("self", "grant"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"send", "receive", "manage"})
  void aGrantAddsNoRightToAKey(String right) {
    app.setPolicies("Allow", "$partner");

    check(
        app.partner,
        key(app.partner, "rights", List.of(right)),
        DENIED_OR_HIDDEN,
        action ->
            action.reaches("self", "grant") && List.of("any", right).contains(action.right()));
  }

  @Test
  void aGrantTakesNoKeyBeyondItsPrefix() {
    app.setPolicies("Allow", "$partner");

    check(
        app.partner,
        key(app.partner, "prefix", "other-"),
        DENIED_OR_HIDDEN,
        action -> !action.namesAQueueOrTopic());
  }

  static Stream<String> grants() {
    return permissions(action -> action.reaches("grant"));
  }

  @ParameterizedTest
  @MethodSource("grants")
  void aGrantGivesOnlyItsActions(String permission) {
    app.setPolicy("Allow", "$partner", permission);

    check(
        app.partner,
        DENIED_OR_HIDDEN,
        action ->
            action.reaches("self")
                || (!action.reaches("nobody") && action.policyAction().equals(permission)));
  }

  static Stream<String> denials() {
    return permissions(action -> !action.permission().equals("-"));
  }

  @ParameterizedTest
  @MethodSource("denials")
  void aDenialTakesOnlyItsActions(String permission) {
    app.setPolicy("Deny", "*", permission);

    check(
        app.owner,
        DENIED,
        action -> !action.policyAction().equals(permission) || showsTheOwnerItsPolicy(action));
  }

  @ParameterizedTest
  @EnumSource
  void aDenialOfEverythingBindsTheOwner(Protocol protocol) {
    protocols = _ -> protocol;
    app.setPolicies("Deny", "*");

    check(app.owner, DENIED, action -> action.reaches("self") || showsTheOwnerItsPolicy(action));
  }

  @Test
  void aSubscriberNeedsNoGrantForItsSubscription() {
    app.letThePartnerSubscribe();

    check(app.partner, DENIED_OR_HIDDEN, action -> action.reaches("self", "party"));
  }

  @Test
  void aSubscriberThatIsDeniedEverythingCanOnlyLeave() {
    app.letThePartnerSubscribe();
    app.setPolicies("Deny", "*");

    checkThatThePartnerCanOnlyLeave();
  }

  @Test
  void aSuspendedTenantsPartnerCanOnlyLeave() {
    app.letThePartnerSubscribe();
    app.setPolicies("Allow", "$partner");
    cluster.admin("SuspendTenant", Map.of("name", app.owner.name()));

    checkThatThePartnerCanOnlyLeave();
  }

  @ParameterizedTest
  @EnumSource
  void aSuspendedTenantDoesNothing(Protocol protocol) {
    protocols = _ -> protocol;
    var before = app.state();
    cluster.admin("SuspendTenant", Map.of("name", app.owner.name()));

    check(app.owner, DENIED, _ -> false);
    cluster.admin("ResumeTenant", Map.of("name", app.owner.name()));
    assertThat(app.state()).isEqualTo(before);
  }

  @Test
  void aSuspendedTenantUsesNoGrant() {
    app.letThePartnerSubscribe();
    app.setPolicies("Allow", "$partner");
    cluster.admin("SuspendTenant", Map.of("name", app.partner.name()));

    check(app.partner, DENIED, _ -> false);
  }

  @Test
  void theQuotaOfQueuesStopsOnlyCreations() {
    cluster.admin("SetQuotas", Map.of("name", app.owner.name(), "queues", 1));

    check(app.owner, "OverLimit|TopicLimitExceeded", action -> !action.quota().equals("queues"));
  }

  @Test
  void theQuotaOfBytesStopsOnlySends() throws Exception {
    fill(app.owner);

    check(app.owner, "quota of stored bytes", action -> !action.quota().equals("bytes"));
  }

  @Test
  void theOwnersQuotaOfBytesStopsItsPartnersSendsToo() throws Exception {
    app.setPolicies("Allow", "$partner");
    fill(app.owner);

    check(
        app.partner,
        "quota of stored bytes|" + DENIED_OR_HIDDEN,
        action -> action.reaches("self", "grant") && !action.quota().equals("bytes"));
  }

  @Test
  void everyActionCountsInTheQuotaOfRequests() throws Exception {
    cluster.admin("SetQuotas", Map.of("name", app.owner.name(), "requestsPerSecond", 1));
    Function<GuardedAction, Callable<Void>> flood =
        action ->
            () -> {
              DevCluster.await(
                  action.name() + " is throttled",
                  () ->
                      call(app.owner, app.owner.credentials(), action)
                          .body()
                          .contains("quota of requests"));
              return null;
            };

    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (var each : threads.invokeAll(GuardedAction.ofTenants().stream().map(flood).toList()))
        each.get();
    }
  }

  @ParameterizedTest
  @EnumSource
  void theAdminKeyUsesNoQueueOrTopic(Protocol protocol) {
    protocols = _ -> protocol;

    check(app.owner, cluster.file().admin(), DENIED, _ -> false);
  }

  @ParameterizedTest
  @EnumSource
  void ourOwnActionsRefuseAnUnknownMemberAndThoseOfAwsIgnoreIt(Protocol protocol) {
    protocols = _ -> protocol;
    extraMembers = Map.of("Unknown", "x");
    check(app.owner, "has no member Unknown", GuardedAction::isOfAws);
  }

  @Test
  void everyAdminActionRefusesAnUnknownMember() {
    extraMembers = Map.of("Unknown", "x");
    assertThat(GuardedAction.ofAdmins())
        .allSatisfy(action ->
            assertThat(call(app.owner, cluster.file().admin(), action).body())
                .contains("has no member Unknown"));
  }

  @Test
  void theAuditLogShowsJustItsActions() throws Exception {
    var key = ownersKey("prefix", "");
    var admin = credentials(cluster.admin("CreateAdminKey", Map.of()));
    check(app.owner, key, DENIED, _ -> true);
    // So they are refused, and change nothing.
    extraMembers = Map.of("Unknown", "x");
    for (var action : GuardedAction.ofAdmins())
      assertThat(call(app.owner, admin, action).status()).isEqualTo(400);

    var expected =
        GuardedAction.all().stream()
            .filter(GuardedAction::isAudited)
            .map(action -> action.name().replaceFirst(".*\\.", ""))
            .toList();
    DevCluster.await(
        "the lines are written", () -> auditedActions(key, admin).size() >= expected.size());
    assertThat(auditedActions(key, admin)).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void theRefusalOfARetryIsInDoubtJustIfItsActionChangesSomething() {
    // The last of these delete the queue and the topic.
    check(app.owner, DENIED, _ -> true);

    assertThat(GuardedAction.all())
        .allSatisfy(action -> {
          var answer =
              wire.call(
                  protocols.apply(action),
                  action.right().equals("admin") ? cluster.file().admin() : app.owner.credentials(),
                  action.name(),
                  app.request(app.owner, action.request()),
                  "amz-sdk-invocation-id",
                  UUID.randomUUID().toString(),
                  "amz-sdk-request",
                  "attempt=2");
          if (answer.status() != 200)
            assertThat(answer.body().contains("An earlier attempt may have taken effect"))
                .as(answer.body())
                .isEqualTo(action.changes());
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aProxysRepeatOfACallOnMessagesIsInDoubtOnceAPolicyRefusesIt(boolean byPartner) {
    app.setPolicies("Allow", "$partner");
    var caller = byPartner ? app.partner : app.owner;
    var actions =
        GuardedAction.ofTenants().stream()
            .filter(action -> action.changes() && action.name().matches("SQS.*(Message|Purge).*"))
            .filter(action -> !byPartner || action.reaches("grant"))
            .toList();
    for (var action : actions) {
      var copy = withNewId(caller, action);
      assertThat(copy.get().code()).as(action.name()).isEmpty();
      // The one hides the queue from the partner, and the other denies the owner.
      app.setPolicy(byPartner ? "Allow" : "Deny", "$owner", "SQS:*");
      var repeat = copy.get();
      assertThat(repeat.status()).as("%s: %s", action.name(), repeat).isEqualTo(503);
      app.setPolicy("Allow", "$partner", "SQS:*");
    }
  }

  @Test
  void aStrangersCallWithAnIdDoesNotLearnOfAQueueThatHasJustChanged() {
    for (var action : GuardedAction.ofTenants()) {
      if (!action.name().startsWith("SQS") || action.reaches("self")) continue;
      var guess =
          app.request(
              app.partner, action.request().replaceAll("\\$(receipt|revision)\\d", "guess"));
      var answer = withNewId(app.partner, action.name(), guess).get();
      assertThat(answer.status()).as("%s: %s", action.name(), answer).isBetween(400, 499);
    }
  }

  private Supplier<Wire.Answer> withNewId(Tenant caller, GuardedAction action) {
    return withNewId(caller, action.name(), app.request(caller, action.request()));
  }

  private static Supplier<Wire.Answer> withNewId(Tenant caller, String action, JsonNode request) {
    return wire.prepare(
        Protocol.JSON,
        caller.credentials(),
        action,
        request,
        "User-Agent",
        "Boto3/1.43.0 Botocore/1.43.0",
        "amz-sdk-invocation-id",
        UUID.randomUUID().toString(),
        "amz-sdk-request",
        "attempt=1");
  }

  @ParameterizedTest
  @CsvSource({
    "watch, ''",
    "backup, BackUpCatalog",
    "tenants, CreateTenant SuspendTenant ResumeTenant SetQuotas CreateKey RotateKey RevokeKey CreateRole DeleteRole"
  })
  void anAdminKeyWithARoleMayOnlyWatchAndDoItsOwnWork(
      String role, String ownWork, @TempDir Path dir) throws Exception {
    var file = dir.resolve("lesser.json");
    cluster.run("admin-key", "create", file, "--role", role).succeeds();
    var key = ClusterFile.read(file).admin();
    Program.run(DevCluster.LAUNCHER, "--cluster", file, "tenant", "list").succeeds();
    // So they change nothing.
    extraMembers = Map.of("Unknown", "x");

    assertThat(GuardedAction.ofAdmins())
        .allSatisfy(action -> {
          boolean isAllowed =
              (!action.changes() && !action.isAudited())
                  || List.of(ownWork.split(" ", -1)).contains(action.name().replace("Admin.", ""));
          assertThat(call(app.owner, key, action).body())
              .as(action.name())
              .contains(isAllowed ? "has no member Unknown" : "needs an admin key with the role");
        });
    cluster.run("admin-key", "revoke", key.accessKey()).succeeds();
    assertThat(Program.run(DevCluster.LAUNCHER, "--cluster", file, "tenant", "list").fails())
        .contains("key");
    assertThat(cluster.run("admin-key", "revoke", cluster.file().admin().accessKey()).fails())
        .contains("ends by a rotation");
  }

  @Test
  void onlyACurrentAdminKeyAdministers() {
    var expired = credentials(cluster.admin("CreateAdminKey", Map.of()));
    cluster.admin("ExpireOtherAdminKeys", Map.of("graceSeconds", 0));

    assertThat(GuardedAction.ofAdmins())
        .allSatisfy(action -> {
          assertThat(call(app.owner, app.owner.credentials(), action).code())
              .containsPattern(DENIED);
          assertThat(call(app.owner, expired, action).code()).isEqualTo(UNKNOWN_KEY);
        });
  }

  @Test
  void anUnfinishedUpgradeHoldsBackOnlyLaterActions() throws Exception {
    int version = ClusterVersion.V9;
    var archive =
        DevCluster.ROOT.resolve(
            "modules/acceptance/src/test/formats/version-%d.tar.gz".formatted(version));
    try (var old = ClusterArchive.startUnfinalized(archive);
        var toOld = new Wire(old.endpoint(1))) {
      assertThat(old.admin("NodeInfo", Map.of()).path("version").asInt()).isEqualTo(version);
      app.close();
      app = new GuardedApp(old, toOld);

      check(app.owner, "upgrade finalize", action -> action.since() <= version);
      assertThat(GuardedAction.ofAdmins())
          .allSatisfy(action -> {
            var answer = call(app.owner, old.file().admin(), action);
            assertThat(answer.status()).as(answer.body()).isIn(200, 400, 404);
            assertThat(answer.status() != 200 && answer.body().contains("upgrade finalize"))
                .as(answer.body())
                .isEqualTo(action.since() > version);
          });
    }
  }

  private void checkThatThePartnerCanOnlyLeave() {
    check(
        app.partner,
        DENIED_OR_HIDDEN,
        action -> action.reaches("self") || action.name().equals("SNS.Unsubscribe"));
    try (var partnersApp = new Publisher(app.partner)) {
      assertThat(partnersApp.sns().listSubscriptions().subscriptions()).isEmpty();
    }
  }

  private void check(Tenant caller, String refusal, Predicate<GuardedAction> passes) {
    check(caller, caller.credentials(), refusal, passes);
  }

  private void check(
      Tenant caller, Credentials key, String refusal, Predicate<GuardedAction> passes) {
    var actions = GuardedAction.ofTenants();
    var before = app.state();
    assertSoftly(softly -> {
      for (var action : actions.stream().filter(passes.negate()).toList()) {
        var answer = call(caller, key, action);
        softly.assertThat(answer.status()).as("%s: %s", action.name(), answer).isBetween(400, 499);
        softly.assertThat(answer.body()).as(action.name()).containsPattern(refusal);
      }
      softly.assertThat(app.state()).as("after the refusals").isEqualTo(before);
      for (var action : actions.stream().filter(passes).toList()) {
        var answer = call(caller, key, action);
        softly.assertThat(answer.code()).as("%s: %s", action.name(), answer).isEmpty();
      }
    });
  }

  private Wire.Answer call(Tenant caller, Credentials key, GuardedAction action) {
    String template = action.request();
    if (template.contains("$lesserKey"))
      template = template.replace("$lesserKey", app.lesserKey(caller, key));
    var request = app.request(caller, template).asObject();
    extraMembers.forEach(request::put);
    return app.wire.call(protocols.apply(action), key, action.name(), request);
  }

  private static List<String> auditedActions(Credentials... keys) {
    return contentOf(cluster.nodeDir(1).resolve("node.log").toFile())
        .lines()
        .filter(line ->
            Stream.of(keys).anyMatch(key -> line.contains("\"byKey\":\"" + key.accessKey())))
        .filter(line -> line.endsWith("\"outcome\":\"started\"}"))
        .map(line ->
            JsonMapper.shared()
                .readTree(line.substring(line.indexOf('{')))
                .path("action")
                .asString())
        .toList();
  }

  /** No policy may lock its owner out for good. */
  private static boolean showsTheOwnerItsPolicy(GuardedAction action) {
    return action.name().equals("SNS.GetTopicAttributes");
  }

  private static Stream<String> permissions(Predicate<GuardedAction> wanted) {
    return GuardedAction.ofTenants().stream()
        .filter(wanted)
        .map(GuardedAction::policyAction)
        .distinct();
  }

  private static void fill(Tenant tenant) throws InterruptedException {
    byte[] noise = new byte[700_000];
    new Random(1).nextBytes(noise);
    for (int i = 0; i < 2; i++) tenant.send("app-spare", Base64.getEncoder().encodeToString(noise));
    cluster.admin("SetQuotas", Map.of("name", tenant.name(), "storedMb", 1));
    DevCluster.await(
        "it is full",
        () ->
            cluster
                .admin("DescribeTenant", Map.of("name", tenant.name()))
                .findPath("full")
                .asBoolean());
  }

  private Credentials ownersKey(String limit, Object value) {
    return key(app.owner, limit, value);
  }

  private static Credentials key(Tenant tenant, String limit, Object value) {
    return credentials(cluster.admin("CreateKey", Map.of("tenant", tenant.name(), limit, value)));
  }

  private static Credentials credentials(JsonNode key) {
    return new Credentials(key.path("accessKey").asString(), key.path("secretKey").asString());
  }
}
