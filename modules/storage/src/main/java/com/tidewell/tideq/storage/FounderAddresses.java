package com.tidewell.tideq.storage;

import com.google.common.collect.Maps;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.disk.Disk;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The file that says where this directory's node has always dialled the founders. It goes along
 * with a copy of the data, and so shows which of them the copy's settings have put elsewhere.
 *
 * <p>A founder that has once had another address is left out for good. Safe for any thread.
 */
public final class FounderAddresses {
  private static final String NAME = "founders";
  private static final String DRAFT = "founders.new";

  private final Disk disk;
  private volatile Map<Integer, String> unchanged = Map.of();

  /** If the file is missing or damaged, these addresses count as the first. */
  public FounderAddresses(Disk disk, Map<Integer, String> addresses) {
    this.disk = disk;
    var saved = load(disk);
    if (saved == null) save(addresses);
    else unchanged = saved;
    follow(addresses);
  }

  /** Call it before those addresses are used. */
  public synchronized void follow(Map<Integer, String> addresses) {
    var left = Maps.difference(unchanged, addresses).entriesInCommon();
    if (left.size() < unchanged.size()) save(left);
  }

  public boolean hasChanged(int founder) {
    return !unchanged.containsKey(founder);
  }

  private void save(Map<Integer, String> addresses) {
    var out = new Encoder(64);
    addresses.forEach((founder, address) -> out.number(founder).text(address));
    Format.replace(disk, NAME, DRAFT, () -> out);
    unchanged = addresses;
  }

  private static @Nullable Map<Integer, String> load(Disk disk) {
    try (var file = disk.openToRead(NAME)) {
      var in = file == null ? null : Format.verified(file.read(0, (int) file.size()));
      if (in == null) return null;
      var addresses = new TreeMap<Integer, String>();
      while (in.remaining() > 0) addresses.put(in.smallNumber(), in.text());
      return addresses;
    }
  }
}
