package com.tidewell.tideq.gateway.tenancy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.Tenants;
import com.tidewell.tideq.api.rate.Rates;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.gateway.auth.Secret;
import java.util.HashMap;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class KeyTableTest {
  private static final Rates RATES = new Rates(() -> {});

  @Test
  void itFindsWhatAMapFindsAmongIdsThatDifferOnlyAtTheirEnds() {
    var random = new SplittableRandom(1);
    var table = new KeyTable();
    var model = new HashMap<String, Caller>();
    for (int step = 0; step < 50_000; step++) {
      String id = "K".repeat(random.nextInt(32)) + random.nextInt(100);
      byte[] text = ("=" + id + "/" + random.nextLong(1L << 40, 1L << 50)).getBytes(ISO_8859_1);
      var found = table.get(text, 1, 1 + id.length());
      assertThat(found).isSameAs(model.get(id));
      if (found == null) {
        model.put(id, caller(id));
        table.add(text, 1, 1 + id.length(), model.get(id));
      } else if (random.nextBoolean()) {
        table.remove(model.remove(id));
      }
      assertThat(table.size()).isEqualTo(model.size());
    }
  }

  private static Caller caller(String id) {
    var key = new TenantKey(id, Bytes.EMPTY, 1, Scope.ALL, 0, TenantKey.NEVER);
    var access = new Tenants.Access(new Tenant("t", 1), key);
    return new Caller(
        access, new Caller.Proof(new Secret("")), new Usage().newTenantUsage(1, RATES), RATES, 0);
  }
}
