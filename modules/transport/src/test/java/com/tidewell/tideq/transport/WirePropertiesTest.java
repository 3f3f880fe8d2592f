package com.tidewell.tideq.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class WirePropertiesTest {
  record Parcel(int port, Bytes message) {}

  record Contents(List<Parcel> parcels, long stamp, int threads, ClusterClock.Reading clock)
      implements Encodable {
    static Contents read(Batch batch, Bytes frame) {
      batch.open(new Decoder(frame));
      var parcels = new ArrayList<Parcel>();
      while (batch.next()) parcels.add(new Parcel(batch.port(), batch.message().rest()));
      var in = batch.clock();
      var clock =
          new ClusterClock.Reading(
              in.fixed64(), in.fixed64(), in.fixed64(), in.fixed64(), in.fixed64(), in.fixed64());
      return new Contents(parcels, batch.stamp(), batch.threads(), clock);
    }

    @Override
    public void encode(Encoder out) {
      parcels.forEach(parcel -> Batch.add(out, parcel.port, tail -> tail.raw(parcel.message)));
      Batch.finish(out, stamp, threads, clock);
    }
  }

  @Property(tries = 200)
  void framesComeBackHoweverTheStreamIsCut(
      @ForAll @Size(max = 8) List<byte[]> contents,
      @ForAll @IntRange(min = 1, max = 300) int pieceBytes) {
    var sent = contents.stream().map(Bytes::wrap).toList();

    assertThat(read(wire(sent), pieceBytes)).isEqualTo(sent);
  }

  @Property(tries = 500)
  void aFlippedBitNeverYieldsAFrame(@ForAll @Size(min = 1) byte[] content, @ForAll int position) {
    var wire = wire(List.of(Bytes.wrap(content)));
    int bit = Math.floorMod(position, 8 * wire.length);
    wire[bit / 8] ^= (byte) (1 << (bit % 8));

    try {
      assertThat(read(wire, wire.length)).as("a longer frame, still awaited").isEmpty();
    } catch (MalformedException refused) {
      assertThat(refused).hasMessageContaining("frame");
    }
  }

  @Property(tries = 200)
  void aBatchKeepsItsMessagesPortsAndStampWhenReused(
      @ForAll @Size(max = 20) List<byte[]> messages,
      @ForAll @IntRange(min = 0) int port,
      @ForAll long stamp) {
    var parcels =
        messages.stream()
            .map(message -> new Parcel(port ^ message.length, Bytes.wrap(message)))
            .toList();
    var clock =
        new ClusterClock.Reading(stamp + 1, stamp + 2, stamp + 3, stamp + 4, stamp + 5, stamp + 6);
    var contents = new Contents(parcels, stamp, 3, clock);
    var batch = new Batch();

    for (int round = 0; round < 2; round++) {
      assertThat(Contents.read(batch, contents.toBytes())).isEqualTo(contents);
    }
  }

  @Property(tries = 200)
  void aHelloComesBack(
      @ForAll @IntRange(min = 1) int from,
      @ForAll @IntRange(min = 1) int to,
      @ForAll @IntRange(max = 255) int lane,
      @ForAll byte[] greeting) {
    var hello =
        new Hello(Hello.Protocols.OF_BUILD, from, to, lane, Bytes.wrap(greeting), LinkKind.URGENT);

    assertThat(Hello.decode(new Decoder(hello.toBytes()))).isEqualTo(hello);
  }

  @Property(tries = 20)
  void aPeerWithOnlyNewerProtocolsIsToldApart(@ForAll @IntRange(min = 100, max = 1000) int oldest) {
    var hello = new Encoder(16).number(oldest).number(oldest + 1L).toBytes();

    assertThatThrownBy(() -> Hello.decode(new Decoder(hello)))
        .hasMessageContaining("protocols " + oldest);
  }

  @Property(tries = 20)
  void aPeerWithOnlyOlderProtocolsIsToldApart(@ForAll @IntRange(min = 1, max = 7) int newest) {
    var hello = new Encoder(16).number(1).number(newest).toBytes();

    assertThatThrownBy(() -> Hello.decode(new Decoder(hello)))
        .hasMessageContaining("protocols 1 to " + newest);
  }

  static byte[] wire(List<Bytes> contents) {
    var wire = new java.io.ByteArrayOutputStream();
    for (var content : contents) {
      var frame =
          new Frames()
              .frame(new EmbeddedChannel(), content.array(), content.offset(), content.length());
      wire.writeBytes(io.netty.buffer.ByteBufUtil.getBytes(frame));
      frame.release();
    }
    return wire.toByteArray();
  }

  static List<Bytes> read(byte[] wire, int pieceBytes) {
    var frames = new Frames();
    var arrays = new ArrayPool(1 << 20);
    var found = new ArrayList<Bytes>();
    for (int start = 0; start < wire.length; start += pieceBytes) {
      var piece = Unpooled.wrappedBuffer(wire, start, Math.min(pieceBytes, wire.length - start));
      Decoder frame;
      while ((frame = frames.next(piece, Hello.MAX_BYTES, arrays)) != null) found.add(frame.rest());
    }
    return found;
  }
}
