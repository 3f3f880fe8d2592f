package com.tidewell.tideq.gateway.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each parser builds the same tree as {@link ReferenceParsers}, or both refuse. See {@code
 * RequestFuzzTest} for how to run a search.
 */
class ParserFuzzTest {
  private static final String REFUSED = "refused";
  private static final int MARGIN = 9;
  private static final List<String> PIECES =
      List.of(
          "\"",
          "\\",
          "\\\"",
          "{",
          "}",
          "[",
          "]",
          ",",
          ":",
          " ",
          "\n",
          "null",
          "0",
          "1",
          "-",
          ".",
          "e",
          "\\u0000",
          "\\u00e9",
          "\\ud83d",
          "\\ude00",
          "\\b",
          "é",
          "\uFFFE",
          "&",
          "=",
          "%",
          "%2E",
          "%00",
          "%c3%A9",
          "+",
          ".1",
          ".Value",
          "&Tag",
          "&TagKey",
          "&TagKeys",
          "abcdefgh");

  /** One tape for all inputs, as on a loop. */
  private static final Tape TAPE = new Tape();

  private static final JsonReader JSON = new JsonReader(TAPE);
  private static final QueryReader QUERY = new QueryReader(TAPE);

  static Stream<byte[]> jsonSeeds() {
    return Stream.of(
            "{'a':'{\\'k\\':\\'some longer text\\'}\\n\\u00e9\\ud83d\\ude00é','a':null,'\\u0062':[1,-0.5e+3,true,null,{'c':false}],'d':{}}",
            "{'a':'" + "plain text ".repeat(110) + "é\\'".repeat(70) + "','b':1}",
            " {'a' : [[[[[[[1]]]]]]] , 'a':[] } ",
            "{'a':[" + "0,".repeat(Params.MAX_VALUES - 2) + "0]}",
            "{'" + "n".repeat(2_048) + "':" + "1".repeat(1_000) + "}")
        .map(seed -> seed.replace('\'', '"').getBytes(UTF_8));
  }

  static Stream<byte[]> formSeeds() {
    return Stream.of(
            "a=%7B%22k%22%3a+%22some+longer+text%22%7D%0A%C3%A9&&a.b=c&Tag.2.Key=k&Tag.1.Key=k&Tag.1.Value=v&TagKey=one&AttributeNames=",
            "SendMessageBatchRequestEntry.1.MessageAttribute.Name=n&SendMessageBatchRequestEntry.1.MessageAttribute.Value.DataType=String&ActionName.10=b&ActionName.9=a",
            "a=" + "%7B%22k%25%22%3a+1".repeat(70) + "&b=" + "%C3%A9".repeat(50),
            "a.b.c.d.e.f.g.h=1&" + "n".repeat(256) + "=2" + "&".repeat(Params.MAX_VALUES - 1))
        .map(seed -> seed.getBytes(UTF_8));
  }

  @MethodSource("jsonSeeds")
  @FuzzTest(maxDuration = "60s")
  void json(byte[] input) {
    var actual = parse(input, JSON::read, ParserFuzzTest::leniently);
    // Malformed UTF-8 in a value is refused later, with any other forbidden character.
    String text = ReferenceParsers.utf8(input);
    if (text != null)
      assertThat(actual).as(text).isEqualTo(expected(() -> ReferenceParsers.json(text)));
  }

  @MethodSource("formSeeds")
  @FuzzTest(maxDuration = "60s")
  void form(byte[] input) {
    // The parser leaves out an empty collection that is named by the very last bytes.
    byte[] ended = Arrays.copyOf(input, input.length + 1);
    ended[input.length] = '&';
    Function<byte[], String> latin1 = bytes -> new String(bytes, ISO_8859_1);
    var _ = parse(input, body -> QUERY.read(new Slice(), body), latin1);
    var actual = parse(ended, body -> QUERY.read(new Slice(), body), latin1);
    String text = latin1.apply(ended);
    try {
      assertThat(actual).as(text).isEqualTo(expected(() -> ReferenceParsers.form(text)));
    } catch (ReferenceParsers.AmbiguousException _) {
      // Either answer is right.
    }
  }

  @Test
  void aMutatedFormOfSnsIsReadOrRefused() {
    String seed =
        "Tags.member.2.Key=a&Tags.member.1.Value=b&TagKeys=&Attributes.entry.1.key=c&Attributes.entry.1.value=d"
            + "&E.member.1.MessageAttributes.entry.1.Name=e&E.member.1.MessageAttributes.entry.1.Value.DataType=f";
    Function<byte[], Object> read =
        input ->
            parse(
                input,
                body -> QUERY.readWrapped(new Slice(), body),
                bytes -> new String(bytes, ISO_8859_1));

    assertThat(read.apply(seed.getBytes(ISO_8859_1)).toString())
        .contains(
            "Tags=[{Value=b}, {Key=a}]",
            "Attributes={c=d}",
            "E=[{MessageAttributes={e={DataType=f}}}]")
        .doesNotContain("TagKeys");
    assertThat(mutations(seed.getBytes(ISO_8859_1), new SplittableRandom(1)).map(read))
        .doesNotContainNull();
  }

  @Test
  void mutatedSeedsAreReadAsTheReferenceReadsThem() {
    var random = new SplittableRandom(1);
    jsonSeeds().forEach(seed -> mutations(seed, random).forEach(this::json));
    formSeeds().forEach(seed -> mutations(seed, random).forEach(this::form));
  }

  private static Stream<byte[]> mutations(byte[] seed, SplittableRandom random) {
    return Stream.generate(
            () -> {
              var text = new StringBuilder(new String(seed, UTF_8));
              for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
                int at = random.nextInt(text.length() + 1);
                text.replace(at, at + random.nextInt(3), PIECES.get(random.nextInt(PIECES.size())));
              }
              return text.toString().getBytes(UTF_8);
            })
        .limit(2_000_000 / seed.length);
  }

  private static Object expected(Supplier<Object> reference) {
    try {
      return reference.get();
    } catch (IllegalArgumentException _) {
      return REFUSED;
    }
  }

  /** The input lies between other bytes, which must stay as they are. */
  private static Object parse(
      byte[] input, Consumer<Slice> parser, Function<byte[], String> decode) {
    byte[] array = new byte[MARGIN + input.length + MARGIN];
    Arrays.fill(array, (byte) '1');
    System.arraycopy(input, 0, array, MARGIN, input.length);
    try {
      parser.accept(new Slice().set(array, MARGIN, input.length));
      return tree(Tape.ROOT, decode);
    } catch (SqsException _) {
      return REFUSED;
    } finally {
      assertThat(Arrays.copyOf(array, MARGIN)).containsOnly('1');
      assertThat(Arrays.copyOfRange(array, MARGIN + input.length, array.length)).containsOnly('1');
    }
  }

  private static Object tree(int node, Function<byte[], String> decode) {
    if (TAPE.isText(node)) {
      byte[] text = bytes(TAPE.textStart(node), TAPE.textLength(node));
      if (TAPE.kind(node) == Tape.ALLOWED_TEXT)
        assertThat(ReferenceParsers.isAllowed(text)).isTrue();
      return decode.apply(text);
    }
    var items = new ArrayList<>();
    var members = new HashMap<String, Object>();
    for (int child = TAPE.firstChild(node); child != Tape.NONE; child = TAPE.next(child)) {
      items.add(tree(child, decode));
      String name = decode.apply(bytes(TAPE.nameStart(child), TAPE.nameLength(child)));
      members.putIfAbsent(name, items.getLast());
    }
    return TAPE.kind(node) == Tape.LIST ? items : members;
  }

  private static byte[] bytes(int start, int length) {
    return Arrays.copyOfRange(TAPE.bytes(), start, start + length);
  }

  /** Decodes UTF-8, and keeps a lone surrogate as Jackson does. */
  private static String leniently(byte[] utf8) {
    var text = new StringBuilder();
    for (int at = 0; at < utf8.length; ) {
      int more = Math.max(0, Integer.numberOfLeadingZeros(~utf8[at] << 24) - 1);
      int c = utf8[at++] & (more == 0 ? 0x7F : 0x3F >> more);
      for (; more > 0 && at < utf8.length; more--) c = c << 6 | (utf8[at++] & 0x3F);
      text.appendCodePoint(Character.isValidCodePoint(c) ? c : '?');
    }
    return text.toString();
  }
}
