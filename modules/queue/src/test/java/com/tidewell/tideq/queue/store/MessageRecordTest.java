package com.tidewell.tideq.queue.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.base.Decoder;
import org.junit.jupiter.api.Test;

class MessageRecordTest {
  private static final Part TARGET = new Part(1, 7);

  @Test
  void nothingLeadsOutOfAFinishedState() {
    assertThat(Transition.values())
        .noneMatch(way -> way.leaves(MessageState.FINISHED) || way.leaves(MessageState.FORWARDED));
  }

  @Test
  void aMovingMessageCannotBeClaimed() {
    var moving = stored(new MessageRecord().clear(0).move(TARGET, /* isRedrive= */ false));

    assertThatThrownBy(() -> moving.lease(100, 200, 9, 0))
        .hasMessageContaining("MOVING cannot CLAIM");
  }

  @Test
  void aReturnedMessageStaysSoUntilItsReceiptHidesIt() {
    var lease = stored(new MessageRecord().clear(0).lease(100, 200, 9, 0));
    var returned = stored(stored(lease.move(TARGET, /* isRedrive= */ false)).undoMove(300));
    assertThat(returned.isReturned()).isTrue();

    returned.refuse();
    assertThat(stored(returned).isReturned()).isTrue();
    assertThat(stored(returned.renew(400, 0)).isReturned()).isFalse();
  }

  @Test
  void aLeaseThatEndsAsItBeginsIsNotReadAsReturned() {
    var released = stored(stored(new MessageRecord().clear(0).lease(100, 200, 9, 0)).renew(100, 0));

    assertThat(released.isReturned()).isFalse();
    assertThat(released.untilMillis()).isLessThanOrEqualTo(100);
  }

  private static MessageRecord stored(MessageRecord record) {
    return new MessageRecord().decode(record.revision() + 1, new Decoder(record.toBytes()));
  }
}
