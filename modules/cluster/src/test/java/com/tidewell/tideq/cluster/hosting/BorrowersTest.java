package com.tidewell.tideq.cluster.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.tidewell.tideq.raft.Replica;
import org.junit.jupiter.api.Test;

class BorrowersTest {
  private final Replica<?> onlyReserve =
      Reflection.newProxy(
          Replica.class,
          (_, method, _) -> method.getName().equals("roomBytes") ? (Object) 0L : (Object) true);

  @Test
  void aQueueThatKeepsAMessageOfItsOwnTakesOneBatchAtATimeFromTheReserve() {
    var borrowers = new Borrowers();

    assertThat(borrowers.lendsTo(7, 1, /* heldBytes= */ 8, onlyReserve)).isTrue();
    assertThat(borrowers.lendsTo(7, 1, /* heldBytes= */ 4_008, onlyReserve)).isFalse();
    assertThat(borrowers.lendsTo(7, 1, /* heldBytes= */ 8, onlyReserve)).isTrue();
  }
}
