package com.tidewell.tideq.gateway.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import java.io.ByteArrayInputStream;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import javax.xml.parsers.DocumentBuilderFactory;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.Tuple;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JacksonException;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.json.JsonMapper;

/** Our byte-level readers and writers, against the JDK's and Jackson's own. */
class TextPropertiesTest {
  @Provide
  Arbitrary<String> allowedText() {
    var codePoint =
        Arbitraries.oneOf(
            Arbitraries.of("\"\\/<>&%+=\t\r\n u".codePoints().boxed().toList()),
            Arbitraries.integers().between(0x20, 0x7F),
            Arbitraries.integers().between(0x20, 0x10FFFF).filter(Characters::isAllowed));
    var mixed =
        codePoint
            .list()
            .ofMaxSize(60)
            .map(points -> points.stream().map(Character::toString).collect(Collectors.joining()));
    var quoted = Arbitraries.strings().withChars("abcdefg#!é\"\"\"\"\"").ofMaxLength(40);
    return Arbitraries.oneOf(mixed, quoted)
        .list()
        .ofMaxSize(3)
        .map(parts -> String.join("", parts));
  }

  @Provide
  Arbitrary<byte[]> nearlyText() {
    var edges =
        Arbitraries.of(
            0, 9, 0x1F, 0x20, 0x7F, 0x80, 0x8F, 0x90, 0x9F, 0xA0, 0xBD, 0xBE, 0xBF, 0xC0, 0xC2,
            0xE0, 0xED, 0xEF, 0xF0, 0xF4, 0xF8, 0xFF);
    return allowedText()
        .flatMap(text ->
            edges
                .list()
                .ofMaxSize(4)
                .map(noise -> {
                  var out = new Encoder(16).raw(Bytes.utf8(text));
                  noise.forEach(out::u8);
                  return out.raw(Bytes.utf8(text)).toBytes().toArray();
                }));
  }

  @Property
  void jsonStringsAreReadAsJacksonWroteThem(
      @ForAll("allowedText") String first,
      @ForAll("allowedText") String second,
      @ForAll boolean escapeAll) {
    var writer =
        JsonMapper.builder().configure(JsonWriteFeature.ESCAPE_NON_ASCII, escapeAll).build();
    var json = writer.writeValueAsBytes(Map.of("a", first, "b", List.of(second, first)));
    var shifted =
        new Encoder(16).text("padding").raw(Bytes.wrap(json)).toBytes().slice(8, json.length);

    var params = new Parser().readJson(new Slice().set(shifted.array(), 8, json.length));

    assertThat(params.optionalText("a")).isEqualTo(first);
    assertThat(params.texts("b")).containsExactly(second, first);
    var escaped = params.escaped("a", new Slice());
    assertThat('"' + (escaped.isEmpty() ? first : escaped.toString()) + '"')
        .isEqualTo(new String(writer.writeValueAsBytes(first), UTF_8));
  }

  @Property(tries = 20_000)
  void aJsonStringIsRefusedExactlyIfJacksonRefusesIt(@ForAll("nearlyEscaped") String inner) {
    String json = "{\"a\":\"" + inner + "\"}";
    String expected;
    try {
      expected = JsonMapper.shared().readTree(json).get("a").asString();
    } catch (JacksonException _) {
      assertThatThrownBy(() -> new Parser().readJson(Slice.utf8(json)))
          .isInstanceOf(SqsException.class);
      return;
    }
    assertThat(new Parser().readJson(Slice.utf8(json)).bytesOrEmpty("a", new Slice()).toString())
        .isEqualTo(expected);
  }

  @Provide
  Arbitrary<String> nearlyEscaped() {
    return Arbitraries.frequency(
            Tuple.of(20, "n"),
            Tuple.of(20, "\\\""),
            Tuple.of(5, "#]"),
            Tuple.of(3, "\\"),
            Tuple.of(1, "\""),
            Tuple.of(1, "\n"))
        .list()
        .ofMaxSize(30)
        .map(parts -> String.join("", parts));
  }

  @Property
  void formFieldsAreReadAsTheJdkWroteThem(@ForAll("allowedText") String text) {
    for (String field : List.of("Tag", "Tags")) {
      String form = field + ".1.Key=k&" + field + ".1.Value=" + URLEncoder.encode(text, UTF_8);
      assertThat(new Parser().readQuery(new Slice(), Slice.utf8(form)).textMap("Tags"))
          .isEqualTo(Map.of("k", text));
    }
  }

  @Example
  void anEmptyPluralHidesNoTags() {
    var form = Slice.utf8("Tags=&Tag.1.Key=k&Tag.1.Value=v");
    assertThat(new Parser().readQuery(new Slice(), form).textMap("Tags")).containsOnlyKeys("k");
  }

  @Property
  void textComesBackFromJsonAndXmlUnchanged(@ForAll("allowedText") String text) throws Exception {
    Result result = out -> out.text("Body", Slice.utf8(text));
    var json = new Encoder(0);
    var xml = new Encoder(0);
    Protocol.JSON.newOutput().writeAnswer(json, "Root", result, _ -> {});
    Protocol.QUERY.newOutput().writeAnswer(xml, "Root", result, _ -> {});

    assertThat(JsonMapper.shared().readTree(json.toBytes().toArray()).get("Body").asString())
        .isEqualTo(text);
    var document =
        DocumentBuilderFactory.newDefaultInstance()
            .newDocumentBuilder()
            .parse(new ByteArrayInputStream(xml.toBytes().toArray()));
    assertThat(document.getDocumentElement().getTextContent()).isEqualTo(text);
  }

  @Property(tries = 20_000)
  void bytesAreAllowedExactlyIfTheyDecodeToAllowedCharacters(@ForAll("nearlyText") byte[] bytes) {
    assertThat(Characters.areAllowed(bytes, 0, bytes.length))
        .isEqualTo(ReferenceParsers.isAllowed(bytes));
  }

  /** Long text is checked in blocks, whose edges fall anywhere in the doubtful part. */
  @Property(tries = 20_000)
  void soAreThoseOfALongText(
      @ForAll("nearlyText") byte[] bytes,
      @ForAll @IntRange(max = 300) int before,
      @ForAll @IntRange(max = 9) int more) {
    var text = new Encoder(16).raw(Bytes.utf8("x".repeat(before))).raw(Bytes.wrap(bytes));
    byte[] whole = text.raw(Bytes.utf8("x".repeat(300 - before + more))).toBytes().toArray();

    assertThat(Characters.areAllowed(whole, 0, whole.length))
        .isEqualTo(ReferenceParsers.isAllowed(whole));
  }

  @Test
  void everyStartOfACharacterIsJudgedAlikeInShortAndLongText() {
    byte[] text = new byte[301];
    for (int at : new int[] {0, 4, 133, 292, 297}) {
      Arrays.fill(text, (byte) 'x');
      for (int start = 0; start < 1 << 16; start++) {
        for (int rest : new int[] {0x7878, 0x8078, 0xBD78, 0xBE78, 0xBF78, 0x8080}) {
          ByteBuffer.wrap(text).putInt(at, start << 16 | rest);
          if (Characters.areAllowed(text, 0, text.length)
              != Characters.areAllowed(text, at, at + 4)) fail("%04x%04x at %d", start, rest, at);
        }
      }
    }
  }

  @Property
  void longValuesAreReadInBothProtocols(
      @ForAll("allowedText") String piece,
      @ForAll @IntRange(max = 3_000) int plain,
      @ForAll @IntRange(max = 100) int times) {
    String text = "x".repeat(plain) + piece.repeat(times);
    String form = "a=" + URLEncoder.encode(text, UTF_8);
    var json = JsonMapper.shared().writeValueAsBytes(Map.of("a", text));

    assertThat(new Parser().readJson(Slice.of(json)).optionalText("a")).isEqualTo(text);
    assertThat(
            new Parser()
                .readQuery(new Slice(), Slice.utf8(form + "&b=" + "c".repeat(plain)))
                .optionalText("a"))
        .isEqualTo(text);
    assertThat(
            new Parser()
                .readQuery(new Slice(), Slice.utf8(form + "%01" + "c".repeat(plain)))
                .isAllowed("a"))
        .isFalse();
    assertThatThrownBy(() -> new Parser().readQuery(new Slice(), Slice.utf8(form + "%4g" + form)))
        .isInstanceOf(SqsException.class);
  }

  @Test
  void queryListsAreOrderedByNumberNotAsText() {
    var params =
        new Parser().readQuery(Slice.utf8("TagKey.10=c"), Slice.utf8("TagKey.2=b&TagKey.1=a"));
    assertThat(params.texts("TagKeys")).containsExactly("a", "b", "c");
  }

  @Property
  void anyTextAndNumberCanBeWrittenAsJson(@ForAll String text, @ForAll long number) {
    var json = new Encoder(0);
    Result result =
        out -> {
          out.text("a", "\1" + text);
          out.number("b", number);
        };
    Protocol.JSON.newOutput().writeAnswer(json, "Root", result, _ -> {});

    var read = JsonMapper.shared().readTree(json.toBytes().toArray());
    assertThat(read.get("a").asString()).isEqualTo("\1" + text);
    assertThat(read.get("b").asLong()).isEqualTo(number);
  }
}
