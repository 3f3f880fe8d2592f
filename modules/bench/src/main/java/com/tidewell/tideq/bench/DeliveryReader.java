package com.tidewell.tideq.bench;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.databind.JsonNode;

/**
 * Reads and checks the answer to a receive. An instance belongs to one thread.
 *
 * <p>The quick way compares each body, still escaped, with what was sent, and so finds its end
 * without scanning it. Any surprise, even other white space or escapes, leads to a real parser, so
 * the quick way never decides that a message has changed.
 */
final class DeliveryReader {
  private static final byte[] BODY = "\"Body\":\"".getBytes(ISO_8859_1);
  private static final byte[] RECEIPT = "\"ReceiptHandle\":\"".getBytes(ISO_8859_1);

  private final Bodies bodies;
  private final ByteBuffer expected;

  DeliveryReader(Bodies bodies) {
    this.bodies = bodies;
    expected = ByteBuffer.allocate(bodies.maxEscapedBytes());
  }

  List<Delivery> read(byte[] answer) {
    List<Delivery> deliveries = scan(answer);
    return deliveries == null || deliveries.isEmpty() ? parse(answer) : deliveries;
  }

  /** Returns null unless the answer is compact and all its messages are intact. */
  private @Nullable List<Delivery> scan(byte[] json) {
    var deliveries = new ArrayList<Delivery>();
    Bodies.Label label = null;
    String receipt = null;
    for (int quote = nextQuote(json, 0); quote < json.length; quote = nextQuote(json, quote + 1)) {
      if (startsWith(json, quote, BODY, BODY.length)) {
        int start = quote + BODY.length;
        label = bodies.label(json, start);
        if (label == null || !isIntact(label, json, start)) {
          return null;
        }
        quote = start + expected.position();
        if (nextQuote(json, quote) != quote) {
          return null;
        }
      } else if (startsWith(json, quote, RECEIPT, RECEIPT.length)) {
        int start = quote + RECEIPT.length;
        quote = nextQuote(json, start);
        receipt = new String(json, start, quote - start, ISO_8859_1);
      } else {
        quote = nextQuote(json, quote + 1);
      }
      if (label != null && receipt != null) {
        deliveries.add(new Delivery(receipt, label, true));
        label = null;
        receipt = null;
      }
    }
    return deliveries;
  }

  private List<Delivery> parse(byte[] json) {
    var deliveries = new ArrayList<Delivery>();
    for (JsonNode message : Json.MAPPER.readTree(json).path("Messages")) {
      byte[] body = escaped(message.path("Body")).getBytes(UTF_8);
      var label = bodies.label(body, 0);
      boolean intact =
          label != null && isIntact(label, body, 0) && expected.position() == body.length;
      deliveries.add(new Delivery(escaped(message.path("ReceiptHandle")), label, intact));
    }
    return deliveries;
  }

  /** Leaves the body that the label stands for in {@link #expected}. */
  private boolean isIntact(Bodies.Label label, byte[] json, int start) {
    bodies.write(expected.clear(), label);
    return startsWith(json, start, expected.array(), expected.position());
  }

  private static String escaped(JsonNode text) {
    var escaped = new StringBuilder();
    JsonStringEncoder.getInstance().quoteAsString(text.asString(""), escaped);
    return escaped.toString();
  }

  private static boolean startsWith(byte[] json, int at, byte[] prefix, int length) {
    return at + length <= json.length && Arrays.equals(json, at, at + length, prefix, 0, length);
  }

  /** The next quote that is not escaped, or the length if there is none. */
  private static int nextQuote(byte[] json, int from) {
    int at = from;
    while (at < json.length && json[at] != '"') {
      at += json[at] == '\\' ? 2 : 1;
    }
    return Math.min(at, json.length);
  }
}
