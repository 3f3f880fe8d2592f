package com.tidewell.tideq.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class CatalogImageTest {
  @Test
  void aTenantThatWasInItsGracePeriodIsOnlySuspended() {
    var tables = new Tables();
    var tenant = new Tenant("acme", 7).with(Tenant.State.SUSPENDED);
    var pages = new TreeMap<Bytes, Bytes>();
    pages.put(CatalogMachine.POSITION_KEY, new Encoder(8).number(5).toBytes());
    for (var edit : List.of(tables.accounts.put(7L, tenant), tables.graces.put(7L, 30L)))
      pages.put(edit.key(), new CatalogEntry(edit.key(), 5, edit.value()).toBytes());

    var restored = new CatalogImage(new CatalogImage(pages).pages()).tables();

    assertThat(restored.accounts.get(7L)).isEqualTo(tenant);
    assertThat(restored.graces.sorted()).isEmpty();
  }
}
