package com.tidewell.tideq.harness.check;

import static com.tidewell.tideq.harness.check.Story.ok;
import static com.tidewell.tideq.harness.check.Story.unknown;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.tidewell.tideq.harness.history.Call;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.harness.history.HistoryWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each history has one count, through node 1. */
class IsolationTest {
  @TempDir Path dir;

  @Test
  void isolatedNodeMayNotAnswer() throws IOException {
    assertThat(broken(ok(11, 12), "1:10-20")).containsOnly(Promise.NO_ANSWER_WITHOUT_MAJORITY);
    assertThat(broken(unknown(16, 17), "1:10-20")).isEmpty();
  }

  @Test
  void otherNodesMustAnswerAfterAFailover() throws IOException {
    assertThat(broken(unknown(11, 12), "2:10-20")).isEmpty();
    assertThat(broken(unknown(16, 17), "2:10-20")).containsOnly(Promise.KEEPS_SERVING);
  }

  @Test
  void malformedTimeIsRefusedWithAnExample() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Isolation.parse("2:50"))
        .withMessageContaining("2:50-62");
  }

  private Set<Promise> broken(Call count, String isolation) throws IOException {
    Path file = dir.resolve("history");
    try (var history = new HistoryWriter(file)) {
      history.add(new Event.Count(count, 0, 0, 0));
      history.add(new Event.Drained(0));
    }
    return Checker.check(file, List.of(Isolation.parse(isolation))).broken();
  }
}
