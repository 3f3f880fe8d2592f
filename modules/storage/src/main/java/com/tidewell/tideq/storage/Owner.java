package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.disk.Disk;
import org.jspecify.annotations.Nullable;

/**
 * The file that says whose data a directory holds. It is written once, and so outlasts damage to
 * the files that change.
 *
 * @param cluster the same for all nodes of one cluster, and no secret
 */
public record Owner(long cluster, int node) {
  private static final String NAME = "owner";
  private static final String DRAFT = "owner.new";
  private static final int BYTES = Long.BYTES + 2 * Integer.BYTES;

  /** Null if the file is missing, as before format 3, or damaged. */
  public static @Nullable Owner load(Disk disk) {
    try (var file = disk.openToRead(NAME)) {
      var bytes = file == null ? null : file.read(0, BYTES);
      var in = bytes == null || bytes.length() != BYTES ? null : Format.verified(bytes);
      return in == null ? null : new Owner(in.fixed64(), in.fixed32());
    }
  }

  /** Atomically and durably. */
  public void save(Disk disk) {
    Format.replace(disk, NAME, DRAFT, () -> new Encoder(BYTES).fixed64(cluster).fixed32(node));
  }
}
