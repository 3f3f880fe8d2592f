package com.tidewell.tideq.gateway.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayInputStream;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import javax.xml.parsers.DocumentBuilderFactory;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.Tuple;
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

    var params = JsonReader.read(shifted);

    assertThat(params.optionalText("a")).isEqualTo(first);
    assertThat(params.texts("b")).containsExactly(second, first);
  }

  @Property(tries = 20_000)
  void aJsonStringIsRefusedExactlyIfJacksonRefusesIt(@ForAll("nearlyEscaped") String inner) {
    String json = "{\"a\":\"" + inner + "\"}";
    String expected;
    try {
      expected = JsonMapper.shared().readTree(json).get("a").asString();
    } catch (JacksonException _) {
      assertThatThrownBy(() -> JsonReader.read(Bytes.utf8(json))).isInstanceOf(SqsException.class);
      return;
    }
    assertThat(JsonReader.read(Bytes.utf8(json)).bytesOrEmpty("a").asUtf8()).isEqualTo(expected);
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
    String form = "Tag.1.Key=k&Tag.1.Value=" + URLEncoder.encode(text, UTF_8);
    assertThat(QueryReader.read("", Bytes.utf8(form)).textMap("Tags")).isEqualTo(Map.of("k", text));
  }

  @Property
  void textComesBackFromJsonAndXmlUnchanged(@ForAll("allowedText") String text) throws Exception {
    Result result = out -> out.text("Body", Bytes.utf8(text));
    var json = Unpooled.buffer();
    var xml = Unpooled.buffer();
    JsonOutput.write(json, result);
    XmlOutput.write(xml, "Root", result);

    assertThat(JsonMapper.shared().readTree(json.toString(UTF_8)).get("Body").asString())
        .isEqualTo(text);
    var document =
        DocumentBuilderFactory.newDefaultInstance()
            .newDocumentBuilder()
            .parse(new ByteArrayInputStream(xml.toString(UTF_8).getBytes(UTF_8)));
    assertThat(document.getDocumentElement().getTextContent()).isEqualTo(text);
  }

  @Property(tries = 20_000)
  void bytesAreAllowedExactlyIfTheyDecodeToAllowedCharacters(@ForAll("nearlyText") byte[] bytes) {
    assertThat(Characters.areAllowed(Bytes.wrap(bytes))).isEqualTo(decodesToAllowed(bytes));
  }

  @Test
  void queryListsAreOrderedByNumberNotAsText() {
    var params = QueryReader.read("TagKey.10=c", Bytes.utf8("TagKey.2=b&TagKey.1=a"));
    assertThat(params.texts("TagKeys")).containsExactly("a", "b", "c");
  }

  private static boolean decodesToAllowed(byte[] bytes) {
    try {
      return UTF_8
          .newDecoder()
          .decode(ByteBuffer.wrap(bytes))
          .codePoints()
          .allMatch(Characters::isAllowed);
    } catch (CharacterCodingException _) {
      return false;
    }
  }
}
