package com.tidewell.tideq.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.simkit.SimDisk;
import com.tidewell.tideq.storage.Storage.Condition;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MigrationTest {
  private TestNode node;

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 6, 7, 8})
  void oldDataIsRefusedUnchangedAndOpensOnceMigrated(int format) {
    storeIn(format, 1);
    long steps = node.disk.steps();

    assertThatThrownBy(node::start).hasMessageContaining("migrated");
    assertThat(node.disk.steps()).isEqualTo(steps);

    assertThat(Migration.run(node.mount())).isTrue();
    assertThat(Migration.run(node.mount())).as("a repeat").isFalse();
    assertOpensWhole();
    assertOpensWhole();
  }

  @Test
  void aPowerCutAtAnyStepCostsNothing() {
    int cuts = 0;
    for (int seed = 0; seed < 60; seed++) {
      storeIn(7, seed);
      var disk = node.mount();
      node.disk.crashAfter(seed % 6, /* cutPower= */ true);
      try {
        var _ = Migration.run(disk);
      } catch (SimDisk.Crashed _) {
        cuts++;
      }
      node.disk.cancelCrash();
      node.disk.cutPower();

      var _ = Migration.run(node.mount());
      assertOpensWhole();
    }
    assertThat(cuts).isPositive();
  }

  @Test
  void aCopyStaysKnownAsOne() {
    storeIn(7, 1);
    node.process.kill();
    node.disk.copyFrom(node.disk.image());

    assertThat(Migration.run(node.mount())).isTrue();
    node.start();

    assertThat(node.storage.condition()).isEqualTo(Condition.COPIED);
  }

  @Test
  void formatNineNeedsNoneAndKeepsItsMark() {
    storeIn(ClusterVersion.V9, 1);

    assertThat(Migration.run(node.mount())).isFalse();
    node.start();

    assertThat(node.storage.version().active()).isEqualTo(ClusterVersion.V9);
  }

  @Test
  void dataThatTheLastReleaseMigratedAndNeverFinalizedIsMigratedAgain() {
    storeIn(7, 1);
    mark(9, out -> out.bool(true));

    assertThatThrownBy(node::start).hasMessageContaining("migrated");
    assertThat(Migration.run(node.mount())).isTrue();

    assertOpensWhole();
  }

  @Test
  void anOldDirectoryThatHasNeverRunNeedsNone() {
    formatAs(6, 1);
    markAs(6);

    node.start();

    assertThat(node.storage.version().active()).isEqualTo(ClusterVersion.NONE);
  }

  private void assertOpensWhole() {
    node.start();
    assertThat(node.storage.condition()).isEqualTo(Condition.SOUND);
    assertThat(node.storage.version().active()).isEqualTo(ClusterVersion.NONE);
    assertThat(node.replay(1)).containsExactly("a");
  }

  private void storeIn(int format, long seed) {
    formatAs(format, seed);
    node.start();
    node.commit(1, "a");
    markAs(format);
  }

  private void formatAs(int format, long seed) {
    node = new TestNode(seed, StorageSettings.tiny());
    NodeStorage.format(node.mount(), format < ClusterVersion.V9 ? ClusterVersion.NONE : format);
  }

  /** Writes the identity as the earlier releases did. */
  private void markAs(int format) {
    mark(format, UnaryOperator.identity());
  }

  private void mark(int format, UnaryOperator<Encoder> end) {
    var disk = node.mount();
    var out = new Encoder(64).fixed32(0x54514944).fixed32(format);
    out.fixed64(Identity.load(disk).logId()).choice(Condition.SOUND);
    Format.replace(
        disk, Identity.NAME, "draft", () -> end.apply(out.text(disk.fingerprint("draft"))));
  }
}
