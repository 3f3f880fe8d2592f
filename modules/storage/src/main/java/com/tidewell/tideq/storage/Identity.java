package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.disk.Disk;
import com.tidewell.tideq.storage.Storage.Condition;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The file that says that this directory was formatted, and what has happened to it since.
 *
 * @param version the newest that this node may have written or been sent, or {@link
 *     ClusterVersion#NONE}. That is stored as version 10 and a last byte, so earlier builds refuse
 *     it.
 * @param isOld whether the format is older than any that this build writes
 * @param condition stays as it is until it has been acknowledged
 * @param copied whether the file is not the one that was written
 */
record Identity(int version, boolean isOld, long logId, Condition condition, boolean copied) {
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
      int stored = Format.requireKnown(in.fixed32(), "the data directory");
      long logId = in.fixed64();
      var condition = in.choice(Condition.values());
      boolean copied = !in.text().equals(disk.fingerprint(NAME));
      boolean isFlagged = stored >= ClusterVersion.V9 && in.remaining() > 0 && in.bool();
      // With that flag 0.4.0 wrote the forms of version 8.
      boolean isOld = stored < (isFlagged ? ClusterVersion.V10 : ClusterVersion.V9);
      boolean hasNone = isOld || isFlagged;
      return new Identity(hasNone ? ClusterVersion.NONE : stored, isOld, logId, condition, copied);
    }
  }

  /** Replaces the file, atomically and durably. */
  static Identity save(Disk disk, int version, long logId, Condition condition) {
    boolean hasNone = version == ClusterVersion.NONE;
    var out = new Encoder(64).fixed32(MAGIC).fixed32(hasNone ? ClusterVersion.V10 : version);
    out.fixed64(logId).choice(condition);
    Format.replace(disk, NAME, DRAFT, () -> out.text(disk.fingerprint(DRAFT)).bool(hasNone));
    return new Identity(version, false, logId, condition, false);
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
