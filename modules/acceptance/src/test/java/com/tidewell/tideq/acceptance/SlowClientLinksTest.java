package com.tidewell.tideq.acceptance;

import static com.google.common.base.Preconditions.checkState;
import static com.tidewell.tideq.acceptance.SimulatedService.ADMIN;
import static com.tidewell.tideq.acceptance.SimulatedService.ADMIN_KEY;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.simkit.KnownBug;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A balancer that follows leaders keeps sending calls to such a node for as long as it leads. */
class SlowClientLinksTest {
  @Test
  @KnownBug(
      "A slow node keeps its shards if only its links to clients are slow, or the others cannot take over")
  void leadsLeaveANodeThatEveryRequestTakesHalfASecondToReach() {
    var service = new SimulatedService(1);
    checkState(service.gatewayLeads());

    for (int call = 0; call < 60; call++) {
      var answer = service.callSlowly(500, ADMIN_KEY, ADMIN + "ListNodes", Map.of());
      checkState(answer.status() == 200, answer);
    }

    assertThat(service.gatewayLeads()).isFalse();
  }
}
