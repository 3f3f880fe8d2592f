package com.tidewell.tideq.gateway.message;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.wire.Slice;
import java.util.Base64;
import java.util.UUID;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.CharRange;

class HandlePropertiesTest {
  private static final Bytes SECRET = Bytes.utf8("one cluster");

  private final Handles handles = new Handles(SECRET);
  private final MessageIds ids = new MessageIds(SECRET);

  @Property
  void aHandleOpensOnlyAsItsKindAndInItsCluster(@ForAll long field) {
    String handle = handles.seal(Handles.Kind.RECEIPT, out -> out.number(field));

    assertThat(new Handles(SECRET).open(Handles.Kind.RECEIPT, handle).number()).isEqualTo(field);
    assertThat(handles.open(Handles.Kind.MESSAGE_PAGE, handle)).isNull();
    assertThat(new Handles(Bytes.utf8("another")).open(Handles.Kind.RECEIPT, handle)).isNull();
  }

  @Property
  void aHandleWithAnyCharacterChangedIsRefused(
      @ForAll long field, @ForAll @CharRange(from = '-', to = 'z') char other) {
    String handle = handles.seal(Handles.Kind.RECEIPT, out -> out.number(field));
    for (int i = 0; i < handle.length(); i++) {
      if (handle.charAt(i) == other) continue;
      assertThat(
              handles.open(
                  Handles.Kind.RECEIPT, handle.substring(0, i) + other + handle.substring(i + 1)))
          .isNull();
    }
  }

  @Property
  void anIdIsAUuidThatLeadsBackToItsMessage(@ForAll long subject, @ForAll long sequence) {
    var written = new Encoder(0);
    ids.write(written, subject, sequence);
    String id = written.toBytes().asUtf8();
    assertThat(UUID.fromString(id)).hasToString(id);
    assertThat(ids.locate(id)).isEqualTo(new MessageIds.Place(subject, sequence));
  }

  @Property
  void aPayloadComesBackAsItWasStored(
      @ForAll byte[] body, @ForAll byte[] value, @ForAll long sent) {
    var attributes =
        new Encoder(0).number(1).text("näme").text("Binary.x").bytes(Bytes.wrap(value));
    var payload = PayloadTest.carrying(Slice.of(body));
    payload.sentWallMillis = sent;
    payload.groupId.set(new Encoder(0).raw(Bytes.utf8("group")));
    payload.traceHeader.set(new Encoder(0).raw(Bytes.utf8("trace")));
    payload.attributes.set(attributes);
    // A short body is stored with no digest.
    if (body.length <= 256) payload.bodyMd5.clear();
    PayloadTest.assertComesBack(payload);
  }

  @Property
  void base64IsSpeltAsTheJdkSpellsIt(@ForAll byte[] bytes) {
    var text = new Encoder(0);
    UrlBase64.encode(new Encoder(0).raw(Bytes.wrap(bytes)), text);
    var back = new Encoder(0);

    assertThat(text.toBytes().toArray())
        .isEqualTo(Base64.getUrlEncoder().withoutPadding().encode(bytes));
    assertThat(UrlBase64.decode(new Slice().set(text), back)).isTrue();
    assertThat(back.toBytes().toArray()).isEqualTo(bytes);
  }
}
