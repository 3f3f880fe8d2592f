package com.tidewell.tideq.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.tidewell.tideq.api.Allowance;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Payloads;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import java.io.ByteArrayInputStream;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A body may be stored as its sender escaped it. No receiver can tell. */
class EscapedBodyTest {
  private static final String PADDING = " and enough plain text to keep the escapes to a third. ";
  private static final String TEXT = "{\"to\":\"Köln/<Süd> \uD83D\uDE9A\"}\r\n\\" + PADDING;
  private static final String ESCAPED =
      "{\\\"to\\\":\\u0022K\\u00F6ln\\/<Süd> \\ud83d\\ude9a\\\"}\\r\\n\\\\" + PADDING;

  private final TestNode node = new TestNode();

  @BeforeEach
  void createQueue() {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 40, 1_000, 11_000})
  @SuppressWarnings("deprecation") // The API demands MD5.
  void itComesBackInBothProtocols(int times) throws Exception {
    String body = TEXT.repeat(times);
    String md5 = Hashing.md5().hashString(body, UTF_8).toString();
    for (int i = 0; i < 2; i++) {
      assertThat(node.exchange(send(ESCAPED.repeat(times))).text("/MD5OfMessageBody"))
          .isEqualTo(md5);
    }

    var json = node.call("ReceiveMessage", "{'QueueUrl':'jobs'}");
    byte[] xml = node.query("Action=ReceiveMessage&QueueUrl=jobs").body().getBytes(UTF_8);

    assertThat(json.text("/Messages/0/Body")).isEqualTo(body);
    assertThat(json.text("/Messages/0/MD5OfBody")).isEqualTo(md5);
    var document =
        DocumentBuilderFactory.newDefaultInstance()
            .newDocumentBuilder()
            .parse(new ByteArrayInputStream(xml));
    assertThat(document.getElementsByTagName("Body").item(0).getTextContent()).isEqualTo(body);
  }

  @Test
  void aShardCountsItWithItsEscapes() {
    node.exchange(send(ESCAPED.repeat(40)));

    var payload = node.shards.stored().getFirst().payload();

    assertThat(Payloads.bodyForm(TestNode.decrypted(payload).toArray()[0]))
        .isEqualTo(Payloads.COMPRESSED_ESCAPED);
    assertThat(Payloads.allowanceFor(payload))
        .isGreaterThan(Allowance.bytesFor(ESCAPED.repeat(40).getBytes(UTF_8).length));
  }

  @Test
  void aBodyThatIsMostlyEscapesIsStoredWithout() {
    node.exchange(send("\\u0041".repeat(1_000)));

    assertThat(
            Payloads.bodyForm(
                TestNode.decrypted(node.shards.stored().getFirst().payload()).toArray()[0]))
        .isEqualTo(Payloads.COMPRESSED);
  }

  @Test
  void aSendThatIsRoutedAgainAfterOtherRequestsCarriesItsOwnBody() {
    node.shards.holding = true;
    node.connect().write(send(ESCAPED.repeat(40)));
    node.connect().write(send("another \\\"body\\\" ".repeat(300)));

    node.shards.held.getFirst().completeExceptionally(new RefusedException(Refusal.STALE_ROUTE));

    var sends = node.shards.callsOf(Call.Send.class);
    assertThat(sends).hasSize(3);
    assertThat(decrypted(sends.getLast())).isEqualTo(decrypted(sends.getFirst()));
  }

  private static List<Call.Outgoing> decrypted(Call.Send send) {
    return send.messages().stream()
        .map(each -> new Call.Outgoing(each.key(), each.tag(), TestNode.decrypted(each.payload())))
        .toList();
  }

  private String send(String escaped) {
    return node.request("SendMessage", "{'QueueUrl':'jobs','MessageBody':'" + escaped + "'}");
  }
}
