package com.tidewell.tideq.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LaterAccessTest {
  private static final Tables ROWS = new Tables();
  private static final Tenant ACME = new Tenant("acme", 7);

  @Test
  void aKeyStaysRevokedThoughTheNewestCatalogWentBackToBeforeThat() {
    var early = catalog(1, ACME, key("leaked"), key("kept"));
    var revoked = catalog(1, ACME, key("kept"));
    var undone = catalog(1, ACME, key("leaked"), key("kept"), key("new"));

    assertThat(restored(early, revoked, undone).keys.sorted()).containsOnlyKeys("kept", "new");
  }

  @Test
  void soDoARotationAndASuspension() {
    var early = catalog(1, ACME, key("old"));
    var ended = catalog(1, ACME.with(Tenant.State.SUSPENDED), key("old").expiringBy(50));

    var tables = restored(early, ended, early);

    assertThat(tables.keys.sorted().values()).extracting(TenantKey::endSeconds).containsOnly(50L);
    assertThat(tables.accounts.get(7L)).isEqualTo(ACME.with(Tenant.State.SUSPENDED));
  }

  @Test
  void aNewTenantWithTheSameNameAndAccountGetsNothingOfTheFormerOnes() {
    var tables = restored(catalog(1, ACME, key("former")), catalog(2, ACME, key("heir")));

    assertThat(tables.keys.sorted()).isEmpty();
    assertThat(tables.accounts.get(7L)).isEqualTo(ACME.with(Tenant.State.SUSPENDED));
  }

  @Test
  void aCatalogThatNeverHadATenantHasNoSayOnIt() {
    var tables = restored(catalog(1, ACME, key("kept")), catalog(1, new Tenant("other", 8)));

    assertThat(tables.keys.sorted()).containsOnlyKeys("kept");
    assertThat(tables.accounts.get(7L)).isEqualTo(ACME);
  }

  private static Tables restored(CatalogImage cut, CatalogImage... later) {
    var access = new LaterAccess(cut);
    for (var each : later) access.add(each);
    return cut.with(access).tables();
  }

  private static TenantKey key(String id) {
    return new TenantKey(id, Bytes.utf8("secret"), 7, Scope.ALL, 0, TenantKey.NEVER);
  }

  private static CatalogImage catalog(long creation, Tenant tenant, TenantKey... keys) {
    var edits =
        new ArrayList<>(
            List.of(
                ROWS.tenants.put(tenant.name(), tenant.account()),
                ROWS.accounts.put(tenant.account(), tenant)));
    for (var key : keys) edits.add(ROWS.keys.put(key.id(), key));
    var pages = new TreeMap<Bytes, Bytes>();
    pages.put(CatalogMachine.POSITION_KEY, new Encoder(0).number(creation).toBytes());
    for (var edit : edits)
      pages.put(edit.key(), new CatalogEntry(edit.key(), creation, edit.value()).toBytes());
    return new CatalogImage(pages);
  }
}
