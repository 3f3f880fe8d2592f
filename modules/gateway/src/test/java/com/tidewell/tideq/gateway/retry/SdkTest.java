package com.tidewell.tideq.gateway.retry;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.gateway.wire.Slice;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SdkTest {
  @ParameterizedTest
  @CsvSource({
    "lang/php#8.2.7, REPEATS_UNNUMBERED",
    "lang/php/8.2.7, REPEATS_UNNUMBERED",
    "lang/php/8.1.2, DOUBTFUL_AND_REPEATS",
    "lang/php#, DOUBTFUL_AND_REPEATS",
    "lang/php, DOUBTFUL_AND_REPEATS"
  })
  void theVersionOfPhpIsReadInEitherForm(String language, Sdk expected) {
    byte[] agent = ("aws-sdk-php/3.280.0 " + language).getBytes(US_ASCII);

    assertThat(Sdk.of(new Slice().set(Arrays.copyOf(agent, 64), 0, agent.length)))
        .isEqualTo(expected);
  }
}
