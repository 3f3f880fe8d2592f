package com.tidewell.tideq.simulator.http;

import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.gateway.auth.Session;
import com.tidewell.tideq.gateway.tenancy.Vault;
import com.tidewell.tideq.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A tenant that makes, switches off and deletes its keys by IAM, and uses its roles' sessions. Each
 * works until something may have ended it, and not once that is known everywhere. Sessions are made
 * from the role's secret, as STS does after it has asked the issuer.
 */
final class KeyLedger {
  private static final int ROLES = 3;

  /** For a change to reach every node of a sound cluster. */
  private static final long SPREADING_MILLIS = 5_000;

  /** A key or a session, and the one call that may end it. */
  private static final class Credential {
    final Request use;
    final long endWallMillis;
    final List<Call> uses = new ArrayList<>();
    @Nullable Call end;

    Credential(Request use, long endWallMillis) {
      this.use = use;
      this.endWallMillis = endWallMillis;
    }
  }

  private final World world;
  private final Sdk sdk;
  private final String tenant;
  private final AccessKey maker;
  private final long wallOriginMillis;
  private final List<Credential> all = new ArrayList<>();

  /** The cluster must be sound. */
  KeyLedger(World world, Sdk sdk, String tenant, AccessKey maker) {
    this.world = world;
    this.sdk = sdk;
    this.tenant = tenant;
    this.maker = maker;
    wallOriginMillis = sdk.wallMillis() - world.simulation.nowMillis();
    for (int role = 0; role < ROLES; role++)
      sdk.demand(
          onRole(
              "CreateRole",
              role,
              ",\"issuer\":\"https://issuer.test\",\"subject\":\"app\",\"audience\":\"tideq\""));
    world.simulation.runFor(SPREADING_MILLIS);
  }

  void open() {
    for (int role = 0; role < ROLES; role++) {
      var session = beginSession(role, role == 0 ? world.dice.between(2, 15) : 86_400);
      if (role > 0 && world.dice.oneIn(2)) endSoon(session, onRole("DeleteRole", role, ""));
      all.add(session);
    }
    makeKey();
    useAny();
  }

  /** For a mended cluster. */
  void judge() {
    world.simulation.runFor(SPREADING_MILLIS);
    long settledMillis = world.simulation.nowMillis();
    for (var each : all) {
      for (int i = 0; i < world.machines().size(); i++)
        each.uses.add(sdk.call(each.use, Call.Id.UNIQUE, _ -> {}));
    }
    sdk.awaitQuiet();
    for (var each : all) each.uses.forEach(use -> judge(each, use, settledMillis));
    world.trace.count("keys: made or assumed", all.size());
  }

  private void judge(Credential credential, Call use, long settledMillis) {
    var end = credential.end;
    boolean hasLapsed = wallOriginMillis + use.startMillis >= credential.endWallMillis;
    boolean isKnownToHaveEnded =
        end != null
            && end.successes()
                .anyMatch(each ->
                    use.startMillis >= settledMillis
                        || (use.startMillis > each.endMillis && !namesSilentNodes(each.response)));
    if ((hasLapsed || isKnownToHaveEnded) && use.successes().findAny().isPresent())
      throw new AssertionError(
          "keys: one that has ended still works: %s, after %s".formatted(use, end));
    if (hasLapsed || isKnownToHaveEnded) world.trace.count("keys: uses refused", 1);
    for (var attempt : use.attempts) {
      boolean mayHaveEnded =
          end != null && end.startMillis <= attempt.endMillis && end.mostEffects() > 0;
      if (!mayHaveEnded && attempt.response.code().equals("InvalidClientTokenId"))
        throw new AssertionError(
            "keys: one that nothing has ended is refused: %s got %s"
                .formatted(use, attempt.response));
    }
  }

  /** A tenant's call does not succeed if there are any. */
  private static boolean namesSilentNodes(Response answer) {
    return answer.text().contains("\"silentNodes\":[")
        && !answer.text().contains("\"silentNodes\":[]");
  }

  private void makeKey() {
    if (!sdk.isRough) return;
    sdk.call(
        Request.iam(maker, "CreateAccessKey"),
        Call.Id.UNIQUE,
        made -> {
          if (made.isSuccess()) addKey(made.first("AccessKeyId"), made.first("SecretAccessKey"));
          sdk.after(world.dice.between(1, 3_000), this::makeKey);
        });
  }

  private void addKey(String id, String secret) {
    var key = new Credential(useOf(new AccessKey(id, secret, maker.account())), Long.MAX_VALUE);
    all.add(key);
    switch (world.dice.between(0, 2)) {
      case 0 -> endSoon(key, Request.iam(maker, "DeleteAccessKey", "AccessKeyId", id));
      case 1 ->
          endSoon(
              key, Request.iam(maker, "UpdateAccessKey", "AccessKeyId", id, "Status", "Inactive"));
      default -> {}
    }
  }

  private void endSoon(Credential credential, Request end) {
    sdk.after(
        world.dice.between(1, 10_000),
        () -> credential.end = sdk.call(end, Call.Id.UNIQUE, _ -> {}));
  }

  private void useAny() {
    if (!sdk.isRough) return;
    var credential = world.dice.anyOf(all);
    credential.uses.add(sdk.call(credential.use, Call.Id.UNIQUE, _ -> {}));
    sdk.after(world.dice.between(1, 400), this::useAny);
  }

  private Credential beginSession(int role, int seconds) {
    var keys =
        world.machines().getFirst().boot().node().backend(0).tenants().keysOf(maker.account());
    var key = Invariant.present(TenantKey.ofRole("r" + role, keys), "the role");
    String secret = new Vault(Gateways.SECRET).open(key);
    var session = Session.begin(key.id(), secret, sdk.wallMillis() / 1000 + seconds);
    return new Credential(
        useOf(new AccessKey(session.accessKey(), session.secret(secret), maker.account()))
            .withHeader("x-amz-security-token", session.token(secret)),
        1000 * session.endSeconds());
  }

  private Request onRole(String action, int role, String more) {
    return Request.admin(
        action, "{\"tenant\":\"%s\",\"name\":\"r%s\"%s}".formatted(tenant, role, more));
  }

  private static Request useOf(AccessKey key) {
    return Request.sts(key, "GetCallerIdentity");
  }
}
