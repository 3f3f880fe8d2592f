package com.tidewell.tideq.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.client.HttpProxy;
import java.net.URI;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProxyVariablesTest {
  private static final URI SOURCE = URI.create("https://sqs.example.invalid");

  @Test
  void theEndpointsSchemeChoosesTheVariableAndLowerCaseComesFirst() {
    var environment =
        Map.of(
            "HTTP_PROXY",
            "plain",
            "HTTPS_PROXY",
            "upper:1",
            "https_proxy",
            "http://ops:p%40:s@lower:3128/");

    assertThat(ProxyVariables.proxyFor(SOURCE, environment))
        .isEqualTo(new HttpProxy("lower", 3128, "ops", "p@:s"));
    assertThat(ProxyVariables.proxyFor(URI.create("http://sqs.example.invalid"), environment))
        .isEqualTo(new HttpProxy("plain", 80, "", ""));
    assertThat(ProxyVariables.proxyFor(SOURCE, Map.of("HTTP_PROXY", "plain"))).isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          *                          | true
          localhost, Example.invalid | true
          .example.invalid           | true
          *.example.invalid          | true
          sqs.example.invalid:443    | true
          sqs.example.invalid:80     | false
          ample.invalid              | false
          ,                          | false
          """)
  void noProxyExemptsWholeNamesAndTheirSubdomains(String list, boolean isDirect) {
    var proxy = ProxyVariables.proxyFor(SOURCE, Map.of("HTTPS_PROXY", "p:1", "NO_PROXY", list));

    assertThat(proxy == null).isEqualTo(isDirect);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"socks5://a:secret@p:1", "https://a:secret@p", "a:secret @p", "a:secret@p:99999"})
  void aProxyThatCannotBeUsedIsRefusedWithoutShowingItsPassword(String url) {
    assertThatThrownBy(() -> ProxyVariables.proxyFor(SOURCE, Map.of("HTTPS_PROXY", url)))
        .hasMessageStartingWith("HTTPS_PROXY must look like")
        .hasMessageNotContaining("secret");
  }
}
