package com.tidewell.tideq.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrustedProxiesTest {
  private final TrustedProxies proxies =
      new TrustedProxies(List.of("10.0.0.5", "10.0.1.0/24", "fd00::/64"));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          10.0.0.5:4000    | 192.0.2.7                       | 192.0.2.7
          10.0.0.6:4000    | 192.0.2.7                       | ''
          10.0.0.6:4000    | 192.0.2.7, 10.0.0.5             | ''
          10.0.0.5:4000    | 192.0.2.1, 192.0.2.7            | 192.0.2.7
          10.0.0.5:4000    | 192.0.2.1, 192.0.2.7, 10.0.1.9  | 192.0.2.7
          10.0.0.5:4000    | 192.0.2.1, unknown              | ''
          10.0.0.5:4000    | 192.0.2.7:51234                 | 192.0.2.7
          10.0.0.5:4000    | ::ffff:192.0.2.7                | 192.0.2.7
          [fd00::1]:4000   | 2001:db8::7                     | 2001:db8::7
          [fd01::1]:4000   | 2001:db8::7                     | ''
          10.0.0.5:4000    | ''                              | ''
          ''               | 192.0.2.7                       | ''
          """)
  void onlyWhatATrustedProxyWroteCounts(String peer, String header, String client) {
    assertThat(proxies.clientBehind(peer, header).orElse("")).isEqualTo(client);
  }
}
