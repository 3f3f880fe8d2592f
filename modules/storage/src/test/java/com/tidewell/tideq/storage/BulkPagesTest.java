package com.tidewell.tideq.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pages come as a snapshot's do: as fast as they leave the heap. */
class BulkPagesTest {
  private static final int PAGES = 50_000;
  private static final Bytes HALF_A_SHARE =
      Bytes.wrap(new byte[(int) StorageSettings.tiny().unsavedPageBytes() / 2]);

  @Test
  void manySharesOfSmallPagesTakeFewSyncsAndAreDurableSoonAfter() {
    var node = TestNode.started(1);
    var group = node.group(1);

    for (int page = 0; page < PAGES; page++) {
      node.simulation.runUntil(() -> !group.arePagesBackedUp());
      group.noteBulkPages();
      group.pages(16).put(key(page), Bytes.utf8("small"));
    }

    // They fill the heap's share 27 times.
    assertThat(node.storage.stats().syncs()).isLessThan(3);
    node.simulation.runFor(3 * StorageSettings.tiny().checkpointMillis());
    node.cutPowerAndStart();
    for (int page = 0; page < PAGES; page++)
      assertThat(node.group(1).pages(16).get(key(page))).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void nothingIsFreedOnTheWordOfARoundThatWasNotFlushed(long seed) {
    var load = new Workload(seed);
    for (int run = 0; run < 10; run++) {
      load.start();
      load.verifyBodies();
      var puller = load.node.group(3);
      for (int steps = load.node.simulation.random().nextInt(300); steps > 0; steps--) {
        puller.noteBulkPages();
        puller.pages(16).put(key(0), HALF_A_SHARE);
        load.run(1);
      }
      load.node.disk.cutPower();
    }
  }

  private static Bytes key(int page) {
    return new Encoder(4).fixed32(page).toBytes();
  }
}
