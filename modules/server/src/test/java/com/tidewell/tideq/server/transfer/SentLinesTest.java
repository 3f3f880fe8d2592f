package com.tidewell.tideq.server.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A letter is a line, and a dot one that was not sent. */
class SentLinesTest {
  @Test
  void unsentLinesMayBecomeAnyLinesThoughTheyEqualSentOnes() {
    var random = new Random(1);
    for (int round = 0; round < 10_000; round++) {
      var before = new StringBuilder();
      var after = new StringBuilder();
      for (int i = 0; i < 12; i++) {
        char line = "ab.".charAt(random.nextInt(3));
        before.append(line);
        if (line != '.') after.append(line);
        else random.ints(random.nextInt(4), 'a', 'd').forEach(after::appendCodePoint);
      }
      assertThat(isEdit(before, after)).as("%s to %s", before, after).isTrue();
    }
  }

  @Test
  void anyOtherChangeBeforeTheEndMakesItAnotherFile() {
    assertThat(isEdit("ab.cd.e", "abcdexy")).isTrue();
    assertThat(new String[] {"xabcde", "axbcde", "abcxde", "abecd", "abcd", ""})
        .noneMatch(after -> isEdit("ab.cd.e", after));
  }

  private static boolean isEdit(CharSequence before, CharSequence after) {
    var sent = new SentLines<Character>(2_001);
    for (int i = 0; i < before.length(); i++) {
      if (before.charAt(i) != '.') sent.add(2_001L + i, before.charAt(i));
    }
    return sent.areKeptIn(Lists.charactersOf(after));
  }
}
