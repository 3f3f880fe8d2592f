package com.tidewell.tideq.gateway.message;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import java.util.List;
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
    String id = ids.of(subject, sequence);
    assertThat(UUID.fromString(id)).hasToString(id);
    assertThat(ids.locate(id)).isEqualTo(new MessageIds.Place(subject, sequence));
  }

  @Property
  void aPayloadComesBackAsItWasStored(
      @ForAll byte[] body, @ForAll byte[] value, @ForAll long sent) {
    var attributes = List.of(new Attribute("näme", "Binary.x", Bytes.wrap(value)));
    var payload =
        new Payload(
            Bytes.wrap(new byte[16]), sent, 42, "group", "", "trace", attributes, Bytes.wrap(body));
    assertThat(Payload.decode(payload.encode())).isEqualTo(payload);
  }
}
