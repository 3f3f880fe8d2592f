package com.tidewell.tideq.server.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MetricsTokenTest {
  @ParameterizedTest
  @ValueSource(strings = {"Bearer KEY.ab", "bearer KEY.ab", "BEARER  KEY.ab"})
  void theSchemeMayBeSpelledInAnyCase(String authorization) {
    assertThat(MetricsToken.isIn(authorization, "KEY.ab")).isTrue();
    assertThat(MetricsToken.accessKeyIn(authorization)).isEqualTo("KEY");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "KEY.ab", "Basic KEY.ab", "BearerKEY.ab", "Bearer key.ab", "Bearer "})
  void nothingElseIsTakenForTheToken(String authorization) {
    assertThat(MetricsToken.isIn(authorization, "KEY.ab")).isFalse();
  }
}
