package com.tidewell.tideq.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OtherEndpointTest {
  @Test
  void anEmptyVariableNamesNoRegion() {
    String url = "http://localhost/1/jobs";
    assertThat(
            OtherEndpoint.region(url, Map.of("AWS_REGION", "", "AWS_DEFAULT_REGION", "eu-west-2")))
        .isEqualTo("eu-west-2");
    assertThat(OtherEndpoint.region(url, Map.of("AWS_DEFAULT_REGION", ""))).isEqualTo("us-east-1");
  }

  @ParameterizedTest
  @CsvSource({
    "https://sqs.eu-west-2.example.invalid/1/jobs, eu-west-2",
    "https://vpce-1.sqs.us-gov-east-1.vpce.example.invalid/1/jobs, us-gov-east-1",
    "https://eu-west-2.queue.example.invalid/1/jobs, eu-west-2",
    "https://queue.amazonaws.com/1/jobs, us-east-1",
    "https://sqs.eusc-de-east-1.example.invalid/1/jobs, eusc-de-east-1",
    "https://sqs-fips.us-east-2.example.invalid/1/jobs, us-east-2",
    "https://sqs.example.invalid/1/jobs, ap-south-1"
  })
  void aUrlsRegionComesBeforeTheEnvironments(String url, String region) {
    assertThat(OtherEndpoint.region(url, Map.of("AWS_REGION", "ap-south-1"))).isEqualTo(region);
  }
}
