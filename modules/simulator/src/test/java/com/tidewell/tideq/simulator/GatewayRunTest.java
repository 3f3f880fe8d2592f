package com.tidewell.tideq.simulator;

import static com.tidewell.tideq.simulator.world.Shape.FIRST_GATEWAY_SEED;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.simulator.world.World;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class GatewayRunTest {
  @Test
  void retriesAccessAndTopicsKeepTheirPromises() {
    var sweep = new Sweep(10, _ -> {});

    sweep.run(
        FIRST_GATEWAY_SEED, FIRST_GATEWAY_SEED + 19, Runtime.getRuntime().availableProcessors());

    assertThat(sweep.failures().stream().map(Report::headline))
        .as("replay with bin/simulate --seed N")
        .isEmpty();
    assertThat(sweep.tally())
        .as("the rules that some call must meet with no excuse")
        .containsKeys(
            "judged access: CHANGES_HOLD: a barred send fails",
            "judged access: CHANGES_HOLD: a barred send is not stored",
            "judged access: CHANGES_HOLD: an allowed send is not refused",
            "judged retries: GONE_STAYS_GONE",
            "judged retries: NOTHING_LOST",
            "judged retries: ONE_ID_PER_SEND",
            "judged retries: REFUSAL_DID_NOTHING",
            "judged topics: EACH_SUBSCRIBER_GETS_IT",
            "judged topics: EACH_SUBSCRIBER_GETS_IT in a new queue",
            "judged topics: a new queue inherits no copy",
            "judged topics: no copy against a Deny",
            "judged topics: no copy too many",
            "judged topics: no copy without a matching subscription");
  }

  @Test
  void aSeedGivesTheSameRecordTwice() {
    var first = new ArrayList<String>();
    var second = new ArrayList<String>();

    var report = Run.in(new World(FIRST_GATEWAY_SEED + 1, first::add));

    assertThat(Run.in(new World(FIRST_GATEWAY_SEED + 1, second::add))).isEqualTo(report);
    assertThat(second).isEqualTo(first).anyMatch(line -> line.contains("Publish"));
  }
}
