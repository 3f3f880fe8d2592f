package com.tidewell.tideq.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.disk.Disk;
import com.tidewell.tideq.simkit.SimDisk;
import com.tidewell.tideq.storage.Storage.Condition;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Whatever is done to the files, opening neither fails nor invents a record, and the node works
 * afterwards. With {@code JAZZER_FUZZ=1} inputs are searched for; without, saved ones are run.
 */
class RecoveryFuzzTest {
  private static final int RECORDS = 40;
  private static final int CHECKPOINT_AT = 10;
  private static final int HARM_BYTES = 7;

  @FuzzTest(maxDuration = "2m")
  void harmedFilesNeverYieldWrongRecords(byte[] harms) {
    var node = TestNode.started(1);
    var written = new ArrayList<Location>();
    for (int i = 0; i < RECORDS; i++) {
      if (i == CHECKPOINT_AT) node.checkpoint(1);
      written.add(node.commit(1, "record " + i, bodyBytes(i)));
      node.group(1).retain(written.getLast());
    }
    long syncedAddress = node.storage.syncedAddress();
    var disk = node.mount();
    for (var in = new Decoder(Bytes.wrap(harms)); in.remaining() >= HARM_BYTES; )
      harm(node.disk, disk, in);

    var report = new Inspector(disk).report();
    node.start();

    assertThat(node.storage.condition()).isEqualTo(report.condition());
    var replayed = new ArrayList<Location>();
    node.group(1).replay((location, _) -> replayed.add(location));
    assertThat(replayed).isEqualTo(written.subList(CHECKPOINT_AT, CHECKPOINT_AT + replayed.size()));
    if (replayed.size() < RECORDS - CHECKPOINT_AT) {
      assertThat(node.storage.syncedAddress()).as("a peer can tell").isLessThan(syncedAddress);
    }
    if (replayed.size() < RECORDS - CHECKPOINT_AT - 1
        && harms.length < 2 * HARM_BYTES
        && !lostLastFile(node, written)) {
      assertThat(node.storage.condition()).isEqualTo(Condition.DAMAGED);
    }
    for (int i = 0; i < RECORDS; i++) {
      var record = node.read(1, written.get(i));
      if (record != null)
        assertThat(record.body()).isEqualTo(TestNode.body("record " + i, bodyBytes(i)));
    }
    assertWorks(node);
  }

  @Test
  void randomHarmsNeverYieldWrongRecords() {
    var random = new Random(1);
    for (int i = 0; i < 1000; i++) {
      var harms = new byte[HARM_BYTES * random.nextInt(1, 5)];
      random.nextBytes(harms);
      harmedFilesNeverYieldWrongRecords(harms);
    }
  }

  private static void assertWorks(TestNode node) {
    node.acknowledge();
    node.checkpoint(1);
    node.commit(1, "afterwards");
    node.cutPowerAndStart();
    assertThat(node.storage.condition()).isEqualTo(Condition.SOUND);
    assertThat(node.replay(1)).containsExactly("afterwards");
  }

  /** Nothing that is left on the disk knows that this file ever was. */
  private static boolean lostLastFile(TestNode node, List<Location> written) {
    return !node.disk.files("log").contains(TestNode.file(written.getLast()));
  }

  private static void harm(SimDisk device, Disk disk, Decoder in) {
    var files = new ArrayList<>(device.files("log"));
    files.addAll(device.files(Identity.NAME));
    int kind = in.u8();
    int choice = in.u8();
    int position = in.u8() << 8 | in.u8();
    var operand = in.raw(3);
    if (files.isEmpty()) return;
    String file = files.get(choice % files.size());
    position %= Math.max(1, device.usedBytes(file));
    int block = position - position % BatchHeader.ALIGNMENT;
    var source = new Decoder(operand);
    switch (kind % 7) {
      case 0 -> device.flipBit(file, position);
      case 1 ->
          device.flipBit(file, block + source.u8() % (BatchHeader.BYTES + Frame.HEADER_BYTES));
      case 2 -> device.truncate(file, position);
      case 3 -> device.delete(file);
      case 4 -> write(disk, file, position, operand);
      case 5 -> write(disk, file, block, Bytes.wrap(new byte[BatchHeader.ALIGNMENT]));
      default -> {
        try (var other = disk.openToRead(files.get(source.u8() % files.size()))) {
          write(
              disk,
              file,
              block,
              other.read((long) source.u8() % 64 * BatchHeader.ALIGNMENT, BatchHeader.ALIGNMENT));
        }
      }
    }
  }

  private static void write(Disk disk, String name, int position, Bytes bytes) {
    try (var file = disk.openToWrite(name, false)) {
      file.write(position, bytes.asBuffer());
      file.sync();
    }
  }

  private static int bodyBytes(int record) {
    return record * 1237 % 5000;
  }
}
