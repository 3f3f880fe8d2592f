package com.tidewell.tideq.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class BuffersTest {
  @Test
  void bytesTakenFromABorrowedMessageOutliveItsBuffer() {
    var buffer = new Encoder(16).text("load 7");
    var kept = new Decoder().borrow(buffer).bytes();

    buffer.clear();
    buffer.text("load 8");

    assertThat(kept.asUtf8()).isEqualTo("load 7");
  }

  @Test
  void aViewCannotReadPastItsMessage() {
    var frame = new Decoder().borrow(new Encoder(16).fixed32(1).fixed64(2));
    var message = frame.view(Integer.BYTES, new Decoder());

    assertThat(message.fixed32()).isEqualTo(1);
    assertThatThrownBy(message::u8).isInstanceOf(MalformedException.class);
    assertThat(frame.fixed64()).isEqualTo(2);
  }

  @Test
  void aPooledEncoderKeepsItsContentAsItGrowsAndHandsItsMemoryOn() {
    var pool = new ArrayPool(1 << 20);
    var first = new Encoder(pool);
    for (int i = 0; i < 1_000; i++) first.fixed32(i);
    var in = new Decoder().borrow(first);
    for (int i = 0; i < 1_000; i++) assertThat(in.fixed32()).isEqualTo(i);

    byte[] memory = first.array();
    first.release();

    assertThat(pool.take(memory.length)).isSameAs(memory);
  }

  @Test
  void aPooledArrayForABodyIsAtMostAQuarterTooLarge() {
    for (int bytes = 2_049; bytes <= 16 << 10; bytes++)
      assertThat(ArrayPool.capacityFor(bytes)).isBetween(bytes, bytes + bytes / 4);
    assertThat(new ArrayPool(0).take(4_200)).hasSize(ArrayPool.capacityFor(4_200));
  }

  @Test
  void sizesThatAreNoLongerUsedMakeRoomForThoseThatAre() {
    var pool = new ArrayPool(64 << 10);
    pool.giveBack(pool.take(64 << 10));
    for (int i = 0; i < 100; i++) pool.giveBack(pool.take(4_000));

    byte[] kept = pool.take(4_000);
    pool.giveBack(kept);

    assertThat(pool.take(4_000)).isSameAs(kept);
  }

  @Test
  void anArrayPoolKeepsNoMoreThanItsLimit() {
    var pool = new ArrayPool(5_000);
    byte[] kept = pool.take(4_000);
    byte[] dropped = pool.take(4_000);
    pool.giveBack(kept);
    pool.giveBack(dropped);

    assertThat(pool.take(4_000)).isSameAs(kept);
    assertThat(pool.take(4_000)).isNotSameAs(dropped);
  }
}
