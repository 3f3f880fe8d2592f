package com.tidewell.tideq.queue;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Redrive;
import com.tidewell.tideq.api.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What the first part's leader asks of the second, in a queue that has got a third since. */
class OtherPartsTest {
  private static final List<Part> PARTS = List.of(new Part(0, 1), new Part(1, 2), new Part(2, 3));
  private static final Redrive TASK =
      new Redrive(
          7, Redrive.Status.RUNNING, null, 0, 0, 5, 9, 0, new Redrive.Start(0, 0, 2, ""), 5, 1);

  private final List<Call<?>> calls = new ArrayList<>();
  private final List<Consumer<Reply>> replies = new ArrayList<>();
  private final OtherParts others =
      new OtherParts(
          (_, call, done) -> {
            calls.add(call);
            replies.add(done);
          },
          Reflection.newProxy(Engine.Names.class, (_, _, _) -> PARTS),
          TASK.id());

  @Test
  void aTaskThatIsBeingCancelledIsBarredAndNotBegun() {
    others.tell(1, TASK.changed(Redrive.Status.CANCELLING, 0), 0);

    assertThat(calls).containsExactly(new Call.CancelRedrive(TASK.id(), /* barsStart= */ true));
  }

  @Test
  void aPartThatIsBusyWithAnotherTaskIsAskedAgain() {
    others.tell(1, TASK, 0);
    replies.getLast().accept(new Reply.Redrives(List.of(Redrive.barred(6, 0))));
    assertThat(others.allHave(TASK)).isFalse();

    others.tell(1, TASK, 1_000);
    replies.getLast().accept(new Reply.Redrives(List.of(TASK)));

    assertThat(calls).containsExactly(TASK.startOn(1), TASK.startOn(1));
    assertThat(others.allHave(TASK)).isTrue();
  }
}
