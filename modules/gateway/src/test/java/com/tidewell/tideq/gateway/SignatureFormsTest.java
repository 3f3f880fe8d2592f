package com.tidewell.tideq.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4FamilyHttpSigner.AuthLocation;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;

/** The forms that Signature Version 4 allows beside the usual one. */
class SignatureFormsTest {
  private static final String LIST = "Action=ListQueues";

  private final TestNode node = new TestNode();
  private final HandSigner signer = new HandSigner(node);

  @BeforeEach
  void createQueue() {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
  }

  @ParameterizedTest
  @CsvSource({
    "//, /",
    "/./, /",
    "/a/.., /",
    "/../a/b/../../, /",
    "//sqs//, /sqs/",
    "/./sqs/a/.., /sqs",
    "/.a/..b/, /.a/..b/",
    "/a%20b, /a%2520b",
    "/é, /%C3%A9"
  })
  void aPathIsSignedInItsNormalForm(String sent, String signed) {
    String bytes = new String(sent.getBytes(UTF_8), ISO_8859_1);

    assertLists(signer.sign(bytes, signed + "\n", LIST));
    assertThat(node.exchange(signer.sign(bytes, signed + "x\n", LIST)).code())
        .isEqualTo("SignatureDoesNotMatch");
  }

  @Test
  void aPathMayAlsoBeSignedAsItIsSent() {
    assertLists(signer.sign("//", "//\n", LIST));
  }

  @Test
  void aQueueIsFoundByTheNormalFormOfItsPath() {
    String send = "Action=SendMessage&MessageBody=x";

    var answer =
        node.exchange(signer.sign("//111122223333/other/..//jobs", "/111122223333/jobs\n", send));

    assertThat(answer.status()).isEqualTo(200);
    assertThat(node.call("ReceiveMessage", "{'QueueUrl':'jobs'}").text("/Messages/0/Body"))
        .isEqualTo("x");
  }

  /** The second is botocore's, and the last two are HTTP's obsolete ones. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        HandSigner.ISO,
        "EEE, dd MMM uuuu HH:mm:ss '-0000'",
        "EEE, dd MMM uuuu HH:mm:ss 'GMT'",
        "EEEE, dd-MMM-uu HH:mm:ss 'GMT'",
        "EEE MMM ppd HH:mm:ss uuuu"
      })
  void theDateHeaderCanDateASignatureWhichThenExpiresLikeAnyOther(String pattern) {
    String request =
        signer.header("X-Amz-Date", "").header("Date", signer.time(pattern)).sign("/", "/\n", LIST);

    assertLists(request);
    node.loop.runFor(901_000);
    assertThat(node.exchange(request).body()).contains("Signature expired");
  }

  @Test
  void xAmzDateOutranksDateAndMayBeInTheQuery() {
    signer.header("Date", "Thu, 01 Jan 1970 00:00:00 GMT");
    assertLists(signer.sign("/", "/\n", LIST));

    String query = "X-Amz-Date=" + signer.time(HandSigner.ISO);
    assertLists(signer.header("X-Amz-Date", "").sign("/?" + query, "/\n" + query, LIST));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "yesterday",
        "2027-01-05T13:26",
        "20271305T132613Z",
        "Fri, 31 Dec 9999 23:59:59 -1800",
        "2f7e8649e94fb4fc21fe77e8310c060f61caaff8st:pe;host;x-amz-content-sha256;x-amz-date;x-amz-target;x-note, Signature=de7fc9e8f9d4459: c"
      })
  void aDateThatCannotBeReadIsRefused(String date) {
    String request = signer.header("X-Amz-Date", "").header("Date", date).sign("/", "/\n", LIST);

    assertThat(node.exchange(request).code()).isEqualTo("IncompleteSignature");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ', Sign'                    | ' Sign'
          ', Sign'                    | ',,\t, Sign'
          AWS4-HMAC-SHA256 Credential | aws4-hmac-sha256  CREDENTIAL
          (Sign[a-zA-Z]+)=([^,\\r]+)  | $1 = "$2"
          (Credential=\\S+), (.*)     | $2, realm="a, Signature=b", $1
          """)
  void theAuthorizationHeaderHasTheGrammarOfAnyOther(String usual, String other) {
    String request = signer.sign("/", "/\n", LIST);

    assertThat(request).containsPattern(usual);
    assertLists(request.replaceAll(usual, other));
  }

  @Test
  void aPresignedUrlWorksUntilItExpiresAndOnlyAsItWasSigned() {
    String request = presigned(Duration.ofMinutes(1));

    assertLists(request);
    for (var change : new String[][] {{"Expires=60", "Expires=99"}, {"Prefix=j", "Prefix=k"}}) {
      assertThat(node.exchange(request.replace(change[0], change[1])).code())
          .isEqualTo("SignatureDoesNotMatch");
    }
    assertThat(node.exchange(request.replace("Headers=host", "Headers=%00")).code())
        .isEqualTo("IncompleteSignature");
    node.loop.runFor(61_000);
    assertThat(node.exchange(request).body()).contains("Signature expired");
  }

  @Test
  void noPresignedUrlOutlastsFifteenMinutes() {
    String request = presigned(Duration.ofDays(1));

    node.loop.runFor(900_000);
    assertLists(request);
    node.loop.runFor(1_000);
    assertThat(node.exchange(request).body()).contains("more than 15 minutes");
  }

  @Test
  void aPresignedCallOfSnsGetsItsErrors() {
    node.service = "sns";

    assertThat(node.exchange(presigned(Duration.ofMinutes(1))).body())
        .contains("sns.amazonaws.com");
  }

  private String presigned(Duration life) {
    var key = FakeCatalog.TENANT;
    var clock = Clock.fixed(Instant.ofEpochMilli(node.loop.wallMillis()), ZoneOffset.UTC);
    var head =
        TestNode.head("/")
            .method(SdkHttpMethod.GET)
            .putRawQueryParameter("Action", "ListQueues")
            .putRawQueryParameter("QueueNamePrefix", "j");
    var signed =
        AwsV4HttpSigner.create()
            .sign(request ->
                request
                    .identity(AwsCredentialsIdentity.create(key.id(), key.secret()))
                    .request(head.build())
                    .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, node.service)
                    .putProperty(AwsV4HttpSigner.REGION_NAME, node.region)
                    .putProperty(AwsV4HttpSigner.AUTH_LOCATION, AuthLocation.QUERY_STRING)
                    .putProperty(AwsV4HttpSigner.EXPIRATION_DURATION, life)
                    .putProperty(AwsV4HttpSigner.SIGNING_CLOCK, clock))
            .request();
    return "GET /?%s HTTP/1.1\r\nHost: node.test\r\n\r\n"
        .formatted(signed.encodedQueryParameters().orElseThrow());
  }

  private void assertLists(String request) {
    assertThat(node.exchange(request).body()).contains("http://node.test/111122223333/jobs");
  }
}
