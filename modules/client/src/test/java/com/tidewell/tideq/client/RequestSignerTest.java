package com.tidewell.tideq.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.signer.Aws4Signer;
import software.amazon.awssdk.auth.signer.params.Aws4SignerParams;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpFullRequest;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.regions.Region;

class RequestSignerTest {
  private static final String HOST = "127.0.0.1:9324";
  private static final Instant MIDNIGHT = Instant.parse("2027-01-05T00:00:00Z");

  @ParameterizedTest
  @CsvSource({"us-east-1, ''", "eu-west-2, a/session+token="})
  void signsAsTheAwsSdkDoesOnBothSidesOfMidnight(String region, String token) {
    var signer = new RequestSigner();
    var call =
        new Call(
                new Credentials("AKID", "s".repeat(70), region, token),
                Actions.sqs("ListQueues"),
                "{}".getBytes(UTF_8))
            .withInvocation(Invocation.first())
            .nextAttempt();

    for (Instant now : List.of(MIDNIGHT.minusSeconds(1), MIDNIGHT)) {
      assertThat(signer.head(call, HOST, now.getEpochSecond()))
          .asString(UTF_8)
          .contains("\r\nAuthorization: " + sdkAuthorization(call, now) + "\r\n");
    }
  }

  @SuppressWarnings(
      "deprecation") // Its successor always adds a header that SQS clients need not send.
  private static String sdkAuthorization(Call call, Instant now) {
    var request =
        SdkHttpFullRequest.builder()
            .method(SdkHttpMethod.POST)
            .uri(URI.create("http://" + HOST + "/"))
            .putHeader("Content-Type", "application/x-amz-json-1.0")
            .putHeader("X-Amz-Target", call.target())
            .putHeader("amz-sdk-invocation-id", call.invocation().id().toString())
            .putHeader("amz-sdk-request", "attempt=2")
            .contentStreamProvider(ContentStreamProvider.fromByteArray(call.json()))
            .build();
    String secret = call.credentials().secretKey();
    String token = call.credentials().sessionToken();
    var parameters =
        Aws4SignerParams.builder()
            .awsCredentials(
                token.isEmpty()
                    ? AwsBasicCredentials.create("AKID", secret)
                    : AwsSessionCredentials.create("AKID", secret, token))
            .signingName("sqs")
            .signingRegion(Region.of(call.credentials().region()))
            .signingClockOverride(Clock.fixed(now, ZoneOffset.UTC))
            .build();
    return Aws4Signer.create()
        .sign(request, parameters)
        .firstMatchingHeader("Authorization")
        .orElseThrow();
  }
}
