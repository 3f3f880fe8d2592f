package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.disk.Disk;
import com.tidewell.tideq.storage.Storage.Condition;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The file that says that this directory was formatted, and what has happened to it since.
 *
 * @param version the newest that this node may have written or been sent
 * @param condition stays as it is until it has been acknowledged
 * @param copied whether the file is not the one that was written
 */
record Identity(int version, long logId, Condition condition, boolean copied) {
  static final String NAME = "identity";

  private static final String DRAFT = "identity.new";
  private static final int MAGIC = 0x54514944; // "TQID"
  private static final int MAX_BYTES = 4096;

  Condition currentCondition() {
    return copied && condition == Condition.SOUND ? Condition.COPIED : condition;
  }

  static boolean exists(Disk disk) {
    try (var file = disk.openToRead(NAME)) {
      return file != null;
    }
  }

  /** Null if the file is missing or damaged. */
  static @Nullable Identity load(Disk disk) {
    try (var file = disk.openToRead(NAME)) {
      var in = file == null ? null : Format.verified(file.read(0, MAX_BYTES));
      if (in == null || in.remaining() < Long.BYTES || in.fixed32() != MAGIC) return null;
      return new Identity(
          Format.requireKnown(in.fixed32(), "the data directory"),
          in.fixed64(),
          in.choice(Condition.values()),
          !in.text().equals(disk.fingerprint(NAME)));
    }
  }

  /** Replaces the file, atomically and durably. */
  static Identity save(Disk disk, int version, long logId, Condition condition) {
    var out = new Encoder(64).fixed32(MAGIC).fixed32(version);
    out.fixed64(logId).choice(condition);
    Format.replace(disk, NAME, DRAFT, () -> out.text(disk.fingerprint(DRAFT)));
    return new Identity(version, logId, condition, false);
  }

  /** The ID in the newest segment that has a sound first header, for when this file is lost. */
  static OptionalLong logIdOfSegments(Disk disk) {
    for (long number : Segments.numbers(disk).reversed()) {
      try (var reader = new SegmentReader(disk, 0, number)) {
        var header = reader.firstHeaderOfAnyLog();
        reader.checkReadable();
        if (header != null) return OptionalLong.of(header.logId());
      }
    }
    return OptionalLong.empty();
  }
}
