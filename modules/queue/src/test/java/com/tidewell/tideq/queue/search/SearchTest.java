package com.tidewell.tideq.queue.search;

import static com.tidewell.tideq.queue.SimulatedShards.STANDARD;
import static com.tidewell.tideq.queue.TestQueue.numbered;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Message.State;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.queue.SimulatedShards;
import com.tidewell.tideq.queue.TestQueue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class SearchTest {
  private final SimulatedShards shards = new SimulatedShards(1);
  private final TestQueue queue = shards.queue(STANDARD);

  @Test
  void itFindsLiveMessagesInEveryStateAndChangesNone() {
    queue.send("order deleted", "order held", "other", "order waiting");
    queue.sendDelayed("order soon", 60);
    queue.sendDelayed("order tomorrow", 86_400);
    queue.delete(queue.receiveOne(60));
    queue.receiveOne(60);

    var found = queue.call(search(0, 0, 10, "order"));
    assertThat(found.page().messages())
        .extracting(Reply.Listed::state)
        .containsExactly(State.IN_FLIGHT, State.VISIBLE, State.DELAYED, State.DELAYED);
    assertThat(found.searched()).isEqualTo(5);
    assertThat(queue.tally()).isEqualTo(new TestQueue.Tally(2, 1, 2));
  }

  @Test
  void pagesCoverEachMessageOnceAcrossFailoversAndEndThoughSendsGoOn() {
    queue.send(numbered("m", 5_000));
    var pages =
        pages(
            "m49",
            20,
            () -> {
              shards.failOver(0);
              queue.send(Collections.nCopies(30, "m49 later"));
            });

    assertThat(pages.stream().flatMap(each -> each.page().messages().stream()))
        .doesNotHaveDuplicates()
        .hasSize(111);
    assertThat(pages.stream().mapToInt(Reply.Matches::searched).sum()).isEqualTo(5_000);
  }

  @Test
  void aSlowDiskGivesShortPagesAndManySearchesReadNoMoreAtOnceThanOne() {
    queue.send(numbered("m", 5_000));
    shards.coldReadMillis = 150;
    shards.restartAll();
    assertThat(pages("absent", 10, () -> {})).hasSize(3);
    int alone = shards.mostColdReads;

    var replies = new ArrayList<Reply>();
    for (int i = 0; i < 10; i++) queue.start(search(0, 0, 10, "absent"), replies::add);
    shards.simulation.runFor(2_000);
    assertThat(replies).hasSize(10).contains(new Reply.Refused(Refusal.OVERLOADED));
    assertThat(shards.mostColdReads).isEqualTo(alone);
  }

  @Test
  void aLostBodyIsCountedAndOneThatMayComeBackIsNotPassedOver() {
    queue.send("a", "b", "c");
    shards.unreadable.add(2L);
    shards.restartAll();
    assertThat(queue.call(search(0, 0, 10, "b")).unreadable()).isEqualTo(1);

    shards.aGoodCopyIsAway = true;
    assertThat(queue.call(search(0, 0, 10, "b")).page().resumeAfter()).isEqualTo(1);
  }

  private List<Reply.Matches> pages(String text, int max, Runnable between) {
    var pages = new ArrayList<>(List.of(queue.call(search(0, 0, max, text))));
    for (var last = pages.getLast().page();
        last.resumeAfter() != 0;
        last = pages.getLast().page()) {
      between.run();
      pages.add(queue.call(search(last.resumeAfter(), last.lastSequence(), max, text)));
    }
    return pages;
  }

  private static Call.Search search(long after, long through, int max, String text) {
    return new Call.Search(after, through, max, Bytes.utf8(text));
  }
}
