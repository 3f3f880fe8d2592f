package com.tidewell.tideq.cluster.retry;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.cluster.retry.NoteRow.Note;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FullNoteRowTest {
  private static final FormerQueue FORMER = new FormerQueue(List.of(new Part(0, 1)), List.of(1));

  private NoteRow row = new NoteRow();
  private long calls;
  private long nowSeconds;
  private final Map<Long, Long> writtenSeconds = new HashMap<>();
  private final NoteRow.Youth youth =
      revision -> nowSeconds - writtenSeconds.getOrDefault(revision, nowSeconds) <= 315;

  @Test
  void aFloodOfChangesPushesOutNoDeletedName() {
    add(1, true);
    var deletion = notes().getFirst();

    for (int i = 0; i < 1_000; i++) add(1, false);

    assertThat(notes()).contains(deletion).hasSize(65);
  }

  @Test
  void aNameThatIsDeletedAsOftenAsItCanBePushesOutNoOtherNoteAndLeavesNoDoubt() {
    add(1, true);
    add(1, false);
    var others = notes();

    for (; nowSeconds < 1_800; nowSeconds += 3) {
      add(1, true, /* hash= */ -1);
      assertThat(row.mayHaveForgotten(1, youth)).isFalse();
    }

    assertThat(notes()).containsAll(others).hasSize(129);
  }

  @Test
  void aChangeThatIsRepeatedWithNoIdPushesOutNoOtherCall() {
    for (int i = 0; i < 50; i++) add(1, false);
    var others = notes();

    for (; nowSeconds < 300; nowSeconds++) add(1, false, /* hash= */ -1);

    assertThat(notes()).containsAll(others).hasSize(64);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 8, 16, 24})
  void manyChangesThatAreRepeatedWithNoIdLeaveHalfTheRowToDifferentCalls(int repeated) {
    for (int i = repeated; i < 32; i++) add(1, false);
    var others = notes();

    for (; nowSeconds < 300; nowSeconds++)
      for (int hash = -repeated; hash < 0; hash++) add(1, false, hash);

    assertThat(notes()).containsAll(others).hasSize(64);
    assertThat(notes()).filteredOn(note -> note.notedSeconds() == 299).hasSize(repeated);
  }

  @Test
  void aCallWithAFewNotesKeepsThemWhileOlderCallsCanGo() {
    for (int i = 0; i < 64; i++) add(1, false);

    for (; nowSeconds < 4; nowSeconds++) for (int hash = -8; hash < 0; hash++) add(1, false, hash);

    assertThat(notes()).filteredOn(note -> note.call().hash() < 0).hasSize(32);
  }

  @ParameterizedTest
  @CsvSource({"111, false", "110, true"})
  void aDeletionThatSeemsYoungIsOldIfItsNameHasHadTooManySince(int ofTheName, boolean inDoubt) {
    for (int i = 1; i < ofTheName; i++) add(1, true, /* hash= */ -1);
    for (int i = ofTheName; i <= 128; i++) add(1, true);

    add(1, true, /* hash= */ -1);

    assertThat(row.mayHaveForgotten(1, youth)).isEqualTo(inDoubt);
  }

  @Test
  void refusedRepeatsDoNotPushOutTheAttemptThatFoundItsQueue() {
    add(1, false, /* hash= */ -1);
    var success = notes().getFirst();

    for (; nowSeconds < 300; nowSeconds++) {
      var call = new CallStamp(-1, AttemptTag.ANY, nowSeconds);
      row.add(new Note(1, call, false, nowSeconds, null, NoteRow.THIS_REVISION), 64, youth);
    }

    assertThat(notes()).contains(success);
  }

  @Test
  void aFloodOfDeletionsLeavesOnlyItsOwnAccountInDoubtAndOnlyWhileAPurgeMayBeRetried() {
    add(2, true);
    for (int i = 0; i < 200; i++) add(1, true);

    nowSeconds = 315;
    assertThat(row.mayHaveForgotten(1, youth)).isTrue();
    assertThat(row.mayHaveForgotten(2, youth)).isFalse();
    nowSeconds = 316;
    assertThat(row.mayHaveForgotten(1, youth)).isFalse();
  }

  @Test
  void deletionsInMoreAccountsThanTheRowHasNotesLeaveEachInDoubtWhoseNoteHasGone() {
    for (int account = 1; account <= 134; account++) add(account, true);

    for (int account = 1; account <= 6; account++)
      assertThat(row.mayHaveForgotten(account, youth)).isTrue();
  }

  @Test
  void aDeletionKeepsTheRevisionOfItsOwnWrite() {
    for (int i = 0; i < 3; i++) add(1, true);

    assertThat(notes()).extracting(Note::revision).containsExactly(1L, 2L, 3L);
  }

  @Test
  void aDeletionInARowOfFormatFourIsAsYoungAsTheRow() {
    var note = new Note(1, new CallStamp(5, AttemptTag.ANY, 7), true, 8, FORMER, 99);
    var stored = new Encoder(64).list(List.of(note)).number(8).bool(true).value(FORMER);

    assertThat(NoteRow.decode(stored.toBytes(), 99).notes()).containsExactly(note);
  }

  @Test
  void onlyTheLastFewWideQueuesKeepAllTheirParts() {
    var wide = new FormerQueue(List.of(new Part(0, 1), new Part(1, 2)), List.of(1, 2));
    for (int i = 0; i < 20; i++) {
      row.add(new Note(1, new CallStamp(i, AttemptTag.ANY, 0), true, 0, wide, 1), 64, youth);
      row = NoteRow.decode(row.encode(), 1);
    }

    assertThat(notes().subList(0, 12))
        .extracting(Note::deleted)
        .containsOnly(wide.withFirstPartOnly());
    assertThat(notes().subList(12, 20)).extracting(Note::deleted).containsOnly(wide);
  }

  private List<Note> notes() {
    return row.notes().toList();
  }

  private void add(long account, boolean isOfAName) {
    add(account, isOfAName, calls);
  }

  private void add(long account, boolean isOfAName, long hash) {
    var call = new CallStamp(hash, AttemptTag.ANY, nowSeconds);
    var former = isOfAName ? FORMER : null;
    row.add(new Note(account, call, true, nowSeconds, former, NoteRow.THIS_REVISION), 64, youth);
    row = NoteRow.decode(row.encode(), ++calls);
    writtenSeconds.put(calls, nowSeconds);
  }
}
