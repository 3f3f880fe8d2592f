package com.tidewell.tideq.storage;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.disk.Disk;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** What all stored structures share: the version, and the checksum. */
final class Format {
  private Format() {}

  /** Call only with a version whose checksum held, so that damage is not taken for a new format. */
  @CanIgnoreReturnValue
  static int requireKnown(int version, String what) {
    if (version <= ClusterVersion.CURRENT) return version;
    throw new IllegalStateException(
        "%s has storage format %d, and this build reads up to %d: run a newer Tideq"
            .formatted(what, version, ClusterVersion.CURRENT));
  }

  static int checksum(Bytes bytes) {
    var crc = new CRC32C();
    crc.update(bytes.array(), bytes.offset(), bytes.length());
    return (int) crc.getValue();
  }

  /** What has been encoded, followed by its checksum. */
  static Bytes withChecksum(Encoder out) {
    return out.fixed32(checksum(out.toBytes())).toBytes();
  }

  /** Replaces a small file atomically and durably. Its content may depend on the open draft. */
  static void replace(Disk disk, String name, String draft, Supplier<Encoder> content) {
    disk.delete(draft);
    try (var file = disk.openToWrite(draft, false)) {
      file.write(0, withChecksum(content.get()).asBuffer());
      file.sync();
    }
    disk.rename(draft, name);
    disk.syncDirectory("");
  }

  /** The bytes before the checksum, or null if it fails. */
  static @Nullable Decoder verified(Bytes bytes) {
    if (bytes.length() < Integer.BYTES) return null;
    var in = new Decoder(bytes);
    var content = in.raw(bytes.length() - Integer.BYTES);
    return in.fixed32() == checksum(content) ? new Decoder(content) : null;
  }
}
