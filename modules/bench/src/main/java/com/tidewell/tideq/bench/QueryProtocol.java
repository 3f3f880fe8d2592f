package com.tidewell.tideq.bench;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Translates unbatched calls to and from the Query protocol. Bodies come and go as {@link Bodies}
 * makes them: ASCII, with a backslash before each quote. An instance belongs to one thread.
 */
final class QueryProtocol {
  private static final byte[] HEX = "0123456789ABCDEF".getBytes(ISO_8859_1);
  private static final boolean[] UNRESERVED = new boolean[128];
  private static final int MAX_BYTES_PER_CHARACTER = 3;
  private static final String SUBSCRIBER_ATTRIBUTE =
      "&MessageAttributes.entry.1.Name=subscriber&MessageAttributes.entry.1.Value.DataType=String"
          + "&MessageAttributes.entry.1.Value.StringValue=";

  static {
    for (char c = 0; c < UNRESERVED.length; c++) {
      UNRESERVED[c] = Character.isLetterOrDigit(c) || "-_.~".indexOf(c) >= 0;
    }
  }

  private final Bodies bodies;
  private final ByteBuffer body;
  private final byte[] encoded;

  QueryProtocol(Bodies bodies) {
    this.bodies = bodies;
    body = ByteBuffer.allocate(bodies.maxEscapedBytes());
    encoded = new byte[MAX_BYTES_PER_CHARACTER * bodies.maxEscapedBytes()];
  }

  byte[] send(BenchQueue queue, Bodies.Label label) {
    return form("SendMessage", queue, "MessageBody=" + encode(label));
  }

  /** Its one attribute names the subscriber that it is for, unless that is negative. */
  byte[] publish(String topicArn, int subscriber, Bodies.Label label) {
    return ("Action=Publish&Version=2010-03-31&TopicArn="
            + URLEncoder.encode(topicArn, UTF_8)
            + (subscriber < 0 ? "" : SUBSCRIBER_ATTRIBUTE + subscriber)
            + "&Message="
            + encode(label))
        .getBytes(ISO_8859_1);
  }

  private String encode(Bodies.Label label) {
    bodies.write(body.clear(), label);
    byte[] text = body.array();
    int length = 0;
    for (int at = 0; at < body.position(); at++) {
      byte c = text[at];
      if (UNRESERVED[c]) {
        encoded[length++] = c;
      } else if (c != '\\') {
        encoded[length++] = '%';
        encoded[length++] = HEX[c >> 4];
        encoded[length++] = HEX[c & 15];
      }
    }
    return new String(encoded, 0, length, ISO_8859_1);
  }

  static byte[] receive(BenchQueue queue, int visibilitySeconds, int waitSeconds) {
    return form(
        "ReceiveMessage",
        queue,
        "VisibilityTimeout=" + visibilitySeconds + "&WaitTimeSeconds=" + waitSeconds);
  }

  static byte[] delete(BenchQueue queue, Delivery delivery) {
    return form(
        "DeleteMessage", queue, "ReceiptHandle=" + URLEncoder.encode(delivery.receipt(), UTF_8));
  }

  /** Reads and checks the answer to a receive of one message. */
  List<Delivery> read(byte[] answer) {
    String xml = new String(answer, ISO_8859_1);
    String receipt = element(xml, "ReceiptHandle");
    if (receipt.isEmpty()) {
      return List.of();
    }
    byte[] text = element(xml, "Body").replace("\"", "\\\"").getBytes(ISO_8859_1);
    var label = bodies.label(text, 0);
    if (label == null) {
      return List.of(new Delivery(receipt, null, false));
    }
    bodies.write(body.clear(), label);
    boolean intact = Arrays.equals(text, 0, text.length, body.array(), 0, body.position());
    return List.of(new Delivery(receipt, label, intact));
  }

  private static String element(String xml, String name) {
    int start = xml.indexOf("<" + name + ">");
    if (start < 0) {
      return "";
    }
    start += name.length() + "<>".length();
    return xml.substring(start, xml.indexOf('<', start))
        .replace("&lt;", "<")
        .replace("&gt;", ">")
        .replace("&amp;", "&");
  }

  private static byte[] form(String action, BenchQueue queue, String parameters) {
    String url = URLEncoder.encode(queue.url(), UTF_8);
    return ("Action=" + action + "&Version=2012-11-05&QueueUrl=" + url + "&" + parameters)
        .getBytes(ISO_8859_1);
  }
}
