package com.tidewell.tideq.server.warmup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The JSON of a rehearsal's calls. It uses no library, which the compiler would spend time on. */
final class ScratchRequests {
  private static final String RECEIPT = "\"ReceiptHandle\":\"";
  private static final String ATTRIBUTES =
      ",\"MessageAttributes\":{\"trace\":{\"DataType\":\"String\",\"StringValue\":\"a1\"}}";

  private static final int BODIES = 64;
  private static final int MOST_RECORDS = 100;
  private static final int PLAIN_PER_FANCY = 16;

  private final RandomGenerator random;

  /** JSON documents of 50 bytes to 5 KB, as they appear inside a string. */
  private final List<String> bodies;

  ScratchRequests(RandomGenerator random) {
    this.random = random;
    bodies = IntStream.range(0, BODIES).mapToObj(_ -> document()).toList();
  }

  String send(String url, int count) {
    return request(
        url,
        count,
        _ ->
            "\"MessageBody\":\""
                + bodies.get(random.nextInt(BODIES))
                + (isFancy() ? "\"" + ATTRIBUTES : "\""));
  }

  String receive(String url, int count) {
    return request(
        url,
        1,
        _ ->
            "\"MaxNumberOfMessages\":"
                + count
                + (isFancy()
                    ? ",\"MessageSystemAttributeNames\":[\"All\"],\"MessageAttributeNames\":[\"All\"]"
                    : ",\"VisibilityTimeout\":30")
                + ",\"WaitTimeSeconds\":1");
  }

  static String delete(String url, List<String> receipts) {
    return request(url, receipts.size(), i -> RECEIPT + receipts.get(i) + "\"");
  }

  static List<String> receiptsIn(byte[] answer) {
    var json = new String(answer, ISO_8859_1);
    var receipts = new ArrayList<String>();
    for (int at = json.indexOf(RECEIPT); at >= 0; at = json.indexOf(RECEIPT, at + 1)) {
      int start = at + RECEIPT.length();
      receipts.add(json.substring(start, json.indexOf('"', start)));
    }
    return receipts;
  }

  /** More than one entry makes it a batch. */
  private static String request(String url, int entries, IntFunction<String> members) {
    String opening = "{\"QueueUrl\":\"" + url + "\",";
    if (entries == 1) return opening + members.apply(0) + "}";
    return IntStream.range(0, entries)
        .mapToObj(i -> "{\"Id\":\"" + i + "\"," + members.apply(i) + "}")
        .collect(Collectors.joining(",", opening + "\"Entries\":[", "]}"));
  }

  private boolean isFancy() {
    return random.nextInt(PLAIN_PER_FANCY) == 0;
  }

  private String document() {
    return random
        .longs(1 + random.nextInt(MOST_RECORDS))
        .mapToObj(id -> "{\\\"kind\\\":\\\"rehearsal\\\",\\\"id\\\":" + id + "}")
        .collect(Collectors.joining(",", "[", "]"));
  }
}
