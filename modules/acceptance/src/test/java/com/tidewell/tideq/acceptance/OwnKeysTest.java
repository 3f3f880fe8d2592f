package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.client.Credentials;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(SharedCluster.class)
class OwnKeysTest {
  private DevCluster cluster;
  private Tenant tenant;
  private Wire wire;

  @BeforeEach
  void connect(DevCluster shared, Tenant own) {
    cluster = shared;
    tenant = own;
    wire = new Wire(cluster.endpoint(1));
  }

  @AfterEach
  void disconnect() {
    wire.close();
  }

  @Test
  void boto3MakesListsSwitchesAndDeletesKeys(@TempDir Path scratch) throws Exception {
    new StockClients(tenant, scratch)
        .run(
            Program.install("boto3").resolve("bin/python"),
            StockClients.SCRIPTS.resolve("own_keys.py"));

    assertThat(cluster.run("key", "list", tenant.name()).succeeds().lines())
        .filteredOn(line -> line.endsWith(tenant.credentials().accessKey()))
        .hasSize(10);
  }

  @Test
  void aRolesKeyIsNotRotatedIntoALastingOne() throws Exception {
    var role =
        cluster.admin(
            "CreateRole",
            Map.of(
                "tenant", tenant.name(),
                "name", "app",
                "issuer", "https://localhost",
                "subject", "app",
                "audience", "tideq"));

    assertThat(cluster.run("key", "rotate", role.path("accessKey").asString()).fails())
        .contains("belongs to a role");
  }

  @Test
  void aRevocationListsTheKeysThatWentWithIt() throws Exception {
    var kept = credentials(call(tenant.credentials(), "CreateAccessKey", "{}"));
    var ended = credentials(call(kept, "CreateAccessKey", "{}"));

    cluster.run("key", "revoke", tenant.credentials().accessKey(), "--keep-made-keys").succeeds();
    assertThat(call(ended, "ListAccessKeys", "{}").status()).isEqualTo(200);

    assertThat(cluster.run("key", "revoke", kept.accessKey()).succeeds())
        .contains(ended.accessKey());
    assertThat(call(ended, "ListAccessKeys", "{}").status()).isEqualTo(403);
  }

  @Test
  void aRevocationFailsIfItCannotTraceWhatWasMadeWithTheKey() throws Exception {
    var leaked = credentials(call(tenant.credentials(), "CreateAccessKey", "{}"));
    var thief = leaked;
    for (int i = 0; i < 10; i++) {
      var next = credentials(call(thief, "CreateAccessKey", "{}"));
      String old = "{'AccessKeyId':'%s'}".formatted(thief.accessKey());
      assertThat(call(next, "DeleteAccessKey", old).status()).isEqualTo(200);
      thief = next;
    }

    assertThat(cluster.run("key", "revoke", leaked.accessKey()).fails()).contains("may be left");
    assertThat(cluster.run("key", "revoke", tenant.credentials().accessKey()).succeeds())
        .contains(thief.accessKey());
  }

  @Test
  void aKeyMakesNoneThatAllowsMore() {
    var maker = limited(tenant.credentials(), "{'Rights':['manage','send'],'Prefix':'app-'}");

    var copy = call(maker, "CreateAccessKey", "{}").json().path("AccessKey");

    assertThat(copy.path("Rights").asString()).isEqualTo("send,manage");
    assertThat(copy.path("Prefix").asString()).isEqualTo("app-");
    for (String more : List.of("{'Rights':['receive']}", "{'Prefix':''}", "{'Prefix':'ap'}"))
      assertThat(call(maker, "CreateLimitedAccessKey", more).code()).isEqualTo("AccessDenied");
  }

  @Test
  void aKeyNeitherSeesNorChangesAGreaterOneOrAnotherTenants(Tenant other) {
    var lesser = limited(tenant.credentials(), "{'Rights':['manage']}");

    assertThat(call(lesser, "ListAccessKeys", "{}").json().findValuesAsString("AccessKeyId"))
        .containsExactly(lesser.accessKey());
    for (var key : List.of(lesser, other.credentials())) {
      for (String action : List.of("UpdateAccessKey", "DeleteAccessKey", "GetAccessKeyLastUsed")) {
        String request =
            "{'AccessKeyId':'" + tenant.credentials().accessKey() + "','Status':'Inactive'}";
        assertThat(call(key, action, request).code()).isEqualTo("NoSuchEntityException");
      }
    }
  }

  @Test
  void aKeyThatIsBeingRotatedAwayCannotOutliveThatOrDeleteItsSuccessor() {
    var old = tenant.credentials();
    String successor =
        cluster
            .admin("RotateKey", Map.of("accessKey", old.accessKey()))
            .path("accessKey")
            .asString();

    var made = credentials(call(old, "CreateAccessKey", "{}"));

    assertThat(call(made, "ListAccessKeys", "{}").json().findValuesAsString("Expiration"))
        .hasSize(2)
        .containsOnly(call(old, "ListAccessKeys", "{}").json().findPath("Expiration").asString());
    assertThat(call(old, "DeleteAccessKey", "{'AccessKeyId':'" + successor + "'}").status())
        .isEqualTo(404);
  }

  @Test
  void aRestoreKeepsWhatTheTenantHasDoneToItsKeys(@TempDir Path dir) throws Exception {
    var off = limited(tenant.credentials(), "{'Rights':['watch']}");
    var deleted = limited(tenant.credentials(), "{'Rights':['send']}");
    call(
        tenant.credentials(),
        "UpdateAccessKey",
        "{'AccessKeyId':'" + off.accessKey() + "','Status':'Inactive'}");
    var before = call(tenant.credentials(), "ListAccessKeys", "{}").json();
    var backup = dir.resolve("backup");
    cluster.run("catalog", "backup", backup).succeeds();
    call(tenant.credentials(), "DeleteAccessKey", "{'AccessKeyId':'" + deleted.accessKey() + "'}");

    cluster.run("catalog", "restore", backup, "--yes", "--tenant", tenant.name()).succeeds();
    assertThat(call(tenant.credentials(), "ListAccessKeys", "{}").body())
        .doesNotContain(deleted.accessKey());

    cluster.admin("RemoveTenant", Map.of("name", tenant.name(), "graceSeconds", 0));
    cluster.run("catalog", "restore", backup, "--yes", "--tenant", tenant.name()).succeeds();
    assertThat(call(deleted, "ListAccessKeys", "{}").body()).contains("suspended");
    cluster.admin("ResumeTenant", Map.of("name", tenant.name()));
    DevCluster.await(
        "it is resumed",
        () -> call(tenant.credentials(), "ListAccessKeys", "{}").json().equals(before));
  }

  private Credentials limited(Credentials maker, String request) {
    return credentials(call(maker, "CreateLimitedAccessKey", request));
  }

  private static Credentials credentials(Wire.Answer made) {
    assertThat(made.code()).as(made.body()).isEmpty();
    var key = made.json().path("AccessKey");
    return new Credentials(
        key.path("AccessKeyId").asString(), key.path("SecretAccessKey").asString());
  }

  @CanIgnoreReturnValue
  private Wire.Answer call(Credentials key, String action, String request) {
    return wire.call(Wire.Protocol.JSON, key, "IAM." + action, Wire.json(request));
  }
}
