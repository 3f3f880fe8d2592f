package com.tidewell.tideq.gateway.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.http.Hex;
import java.util.HexFormat;
import java.util.UUID;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;

/** What allocates nothing must give what the JDK gives. */
class HashesTest {
  @Property
  void anHmacIsTheJdks(@ForAll @Size(min = 1, max = 150) byte[] key, @ForAll byte[] text) {
    var hmac = new Hmac(key);
    var _ = hmac.sign(key, 0, key.length);

    assertThat(hmac.sign(text, 0, text.length)).isEqualTo(Crypto.hmac(key).doFinal(text));
  }

  @Property
  void hexDigitsAreTheJdks(@ForAll @Size(16) byte[] hash, @ForAll long high, @ForAll long low) {
    var out = new Encoder(0);
    Hex.write(out, hash);
    Hex.writeUuid(out, high, low);

    assertThat(new String(out.array(), 0, out.size(), ISO_8859_1))
        .isEqualTo(HexFormat.of().formatHex(hash) + new UUID(high, low));
  }
}
