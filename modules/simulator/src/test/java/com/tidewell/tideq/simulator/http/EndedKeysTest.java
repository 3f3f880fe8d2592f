package com.tidewell.tideq.simulator.http;

import static com.tidewell.tideq.simulator.http.Scene.admin;
import static com.tidewell.tideq.simulator.http.Scene.keyIn;
import static com.tidewell.tideq.simulator.http.Scene.signedBy;
import static com.tidewell.tideq.simulator.http.Scene.useOf;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.api.Lineage;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EndedKeysTest {
  private final Scene scene = new Scene();
  private final AccessKey first = keyIn(scene.demand(admin("CreateTenant", "{'name':'acme'}")));

  @ParameterizedTest
  @ValueSource(strings = {"RotateKey", "RevokeKey"})
  void theRemedyForALeakEndsAllThatWasMadeWithTheKeyHoweverItWasHidden(String remedy) {
    var leaked = madeBy(first);
    var sibling = madeBy(first);
    var child = madeBy(leaked);
    var washed = wash(madeBy(leaked), 12);

    var answer = end(remedy, leaked, ",'endMadeKeys':1");

    assertThat(working(first, sibling, leaked, child, washed)).containsExactly(first, sibling);
    assertThat(answer.body()).contains(child.id(), washed.id()).doesNotContain(sibling.id());
    assertThat(listed()).doesNotContain(leaked.id());
  }

  @Test
  void aThiefWhoDeletesTheLeakedKeyDoesNotEscapeItsRevocation() {
    var other = keyIn(scene.demand(admin("CreateKey", "{'tenant':'acme'}")));
    var others = madeBy(other);
    var washed = wash(first, 12);

    end("RevokeKey", first, ",'orConfirm':1,'endMadeKeys':1");

    assertThat(working(other, others, washed)).containsExactly(other, others);
  }

  @ParameterizedTest
  @ValueSource(strings = {"RotateKey", "RevokeKey"})
  void aCallThatDoesNotAskForThatSparesThem(String remedy) {
    var made = madeBy(first);

    end(remedy, first, "");

    assertThat(working(first, made)).containsExactly(made);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 7, 8, 9, 10, 12})
  void aRevocationEndsTheThiefsKeyOrSaysThatItMayNotHave(int replacements) {
    var leaked = madeBy(first);
    var washed = wash(leaked, replacements);

    var answer = end("RevokeKey", leaked, ",'orConfirm':1,'endMadeKeys':1");

    assertThat(answer.body().contains("mayHaveLeftKeys")).isEqualTo(!working(washed).isEmpty());
  }

  @Test
  @KnownBug("Revoking a key misses those that were made through one that release 0.4.0 deleted")
  void aLinkThatWasDeletedBeforeTheUpgradeHidesNothing() {
    var leaked = new TenantKey("LEAKED", Bytes.EMPTY, 1, Scope.ALL, 0, TenantKey.NEVER);
    var hidden =
        new TenantKey("HIDDEN", Bytes.EMPTY, 1, Scope.ALL, 0, TenantKey.NEVER)
            .with(new TenantKey.Traits("DELETED", TenantKey.NEVER, null));

    assertThat(Lineage.madeWith("LEAKED", List.of(leaked, hidden))).containsExactly(hidden);
  }

  @Test
  void aPlainRotationSparesThemAndTheOldKeyLeavesTheCatalogAtItsEnd() {
    var made = madeBy(first);
    scene.demand(admin("RotateKey", "{'accessKey':'%s','graceSeconds':10}", first.id()));

    scene.world.simulation.runFor(7_000);
    assertThat(working(first, made)).containsExactly(first, made);
    scene.world.simulation.runFor(5_000);

    assertThat(working(first, made)).containsExactly(made);
    assertThat(listed()).doesNotContain(first.id());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void anAdminKeyLeavesTheCatalogAtItsEnd(int graceSeconds) {
    var next = keyIn(scene.demand(admin("CreateAdminKey", "{}")));
    var expiry = admin("ExpireOtherAdminKeys", "{'graceSeconds':%d}", graceSeconds);
    var answer = scene.demand(signedBy(next, expiry));
    assertThat(answer.all("accessKey")).hasSize(graceSeconds == 0 ? 1 : 2);

    scene.world.simulation.runFor(1_200L * graceSeconds);

    assertThat(scene.demand(signedBy(next, admin("ListAdminKeys", "{}"))).all("accessKey"))
        .containsExactly(next.id());
  }

  @CanIgnoreReturnValue
  private Response end(String remedy, AccessKey key, String more) {
    String grace = remedy.equals("RotateKey") ? ",'graceSeconds':0" : "";
    return scene.demand(admin(remedy, "{'accessKey':'%s'%s%s}", key.id(), grace, more));
  }

  private AccessKey madeBy(AccessKey maker) {
    return keyIn(scene.demand(Request.iam(maker, "CreateAccessKey")));
  }

  /** Each key makes the next, which deletes it. */
  private AccessKey wash(AccessKey key, int times) {
    if (times == 0) return key;
    var next = madeBy(key);
    scene.demand(Request.iam(next, "DeleteAccessKey", "AccessKeyId", key.id()));
    return wash(next, times - 1);
  }

  private List<AccessKey> working(AccessKey... keys) {
    return Stream.of(keys).filter(key -> scene.ask(4, useOf(key)).isSuccess()).toList();
  }

  private List<String> listed() {
    return scene.demand(admin("DescribeTenant", "{'name':'acme'}")).all("accessKey");
  }
}
