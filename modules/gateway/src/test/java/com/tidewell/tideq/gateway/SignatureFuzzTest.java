package com.tidewell.tideq.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.common.base.Splitter;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.AlphaChars;
import net.jqwik.api.constraints.CharRange;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.params.provider.MethodSource;

/** The checker accepts what the AWS SDK signs, and nothing that differs in what was signed. */
class SignatureFuzzTest {
  private static final Pattern SIGNATURE =
      Pattern.compile("(?i:Signature)\\s*=\\s*\"?([0-9a-f]{64})");
  private static final Pattern SIGNED_NAMES =
      Pattern.compile("(?i:SignedHeaders)\\s*=\\s*\"?([a-z0-9;-]+)");
  private static final String REQUEST =
      new TestNode().request("ListQueues", "{}", "X-Note", "a  b", "X-Note", "c");

  static Stream<byte[]> seeds() {
    return Stream.of(
            REQUEST,
            REQUEST.replace(", ", ","),
            REQUEST.replace("a  b", "a\tb"),
            REQUEST.replace("POST /", "POST http://node.test//a/../"))
        .map(seed -> seed.getBytes(ISO_8859_1));
  }

  @MethodSource("seeds")
  @FuzzTest(maxDuration = "60s")
  void nothingForgedIsAccepted(byte[] input) {
    checkUnlessRefused(new String(input, ISO_8859_1));
  }

  @Property(tries = 3_000)
  void aChangedByteIsRefusedUnlessItWasNotSigned(
      @ForAll @IntRange(max = 1_000) int place, @ForAll @CharRange(from = 0, to = 255) char c) {
    int at = place % REQUEST.length();
    checkUnlessRefused(REQUEST.substring(0, at) + c + REQUEST.substring(at + 1));
  }

  @Property(tries = 500)
  void anyHeaderIsSignedAsTheSdkDoes(
      @ForAll @AlphaChars @StringLength(max = 40) String name,
      @ForAll @CharRange(from = ' ', to = '%') @StringLength(max = 3_000) String first,
      @ForAll @CharRange(from = '!', to = '~') @StringLength(min = 1, max = 30) String second) {
    var answer =
        new TestNode().call("ListQueues", "{}", "X-" + name, "a" + first, "X-" + name, second);

    assertThat(answer.status()).isEqualTo(200);
  }

  private static void checkUnlessRefused(String request) {
    var node = new TestNode();
    assertThat(node.exchange(REQUEST).status()).isEqualTo(200);
    var socket = node.connect().write(request);
    var answer = socket.read();
    socket.close();
    if (answer == null || answer.status() == 100) return;
    assertThat(answer.status()).isLessThan(500);
    if (answer.status() == 200 && !request.contains("/health/"))
      assertThat(signedParts(request)).isEqualTo(signedParts(REQUEST));
  }

  /** Read with strings, and so with none of the checker's code. */
  private static String signedParts(String request) {
    request = request.stripLeading();
    int headEnd = request.indexOf("\r\n\r\n");
    var lines = Splitter.on("\r\n").splitToList(request.substring(0, headEnd));
    String authorization = values(lines.stream(), "authorization").findFirst().orElseThrow();
    var parts = new StringBuilder(normalLine(lines.getFirst()));
    for (String name : Splitter.on(';').split(group(SIGNED_NAMES, authorization))) {
      String joined = values(lines.stream(), name).collect(Collectors.joining(","));
      parts.append(name + ":" + joined.replaceAll("[ \t]+", " ") + "\n");
    }
    return parts + group(SIGNATURE, authorization) + request.substring(headEnd, headEnd + 6);
  }

  /** Without what a signer leaves out of a request for the root. */
  private static String normalLine(String line) {
    String path =
        line.replaceFirst("(\\?&*)? HTTP/1.\\d$", "/").replaceFirst(" (?i:https?)://[^/]+", " ");
    for (String last = ""; !path.equals(last); ) {
      last = path;
      path = path.replaceFirst("/\\.?/|(/[^/]+)?/\\.\\./", "/");
    }
    return path + "\n";
  }

  private static Stream<String> values(Stream<String> lines, String name) {
    return lines
        .filter(line -> line.toLowerCase(Locale.ROOT).startsWith(name + ":"))
        .map(line -> line.substring(name.length() + 1).strip());
  }

  private static String group(Pattern pattern, String text) {
    return pattern.matcher(text).results().findFirst().orElseThrow().group(1);
  }
}
