package com.tidewell.tideq.server.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

class DeadLettersTest {
  @Test
  void aVisibleMessageOfAClusterThatGivesNoRevisionsIsNotInFlight() {
    assertThat(DeadLetters.isInFlight(message("Visible"))).isFalse();
    assertThat(DeadLetters.isInFlight(message("InFlight"))).isTrue();
  }

  @Test
  void aDeadLetterThatWaitsToMoveIsAwaitedOnlyIfItHasANote() {
    var waiting = message("InFlight").put("VisibleInSeconds", 0);
    var leased = message("InFlight").put("VisibleInSeconds", 1);

    assertThat(DeadLetters.isWorthAwaiting(waiting, /* isNoted= */ false)).isFalse();
    assertThat(DeadLetters.isWorthAwaiting(waiting, /* isNoted= */ true)).isTrue();
    assertThat(DeadLetters.isWorthAwaiting(leased, /* isNoted= */ false)).isTrue();
  }

  private static ObjectNode message(String state) {
    return JsonNodeFactory.instance.objectNode().put("Body", "job").put("State", state);
  }
}
