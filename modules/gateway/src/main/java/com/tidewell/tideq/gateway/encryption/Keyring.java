package com.tidewell.tideq.gateway.encryption;

import com.tidewell.tideq.api.Tenants;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.auth.Crypto;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The master keys that a node holds, the oldest first. The very first is made from the cluster's
 * secret, so every node has it. Safe for any thread.
 */
public final class Keyring {
  public static final int MAX_KEYS = 256;

  /** A node has such a vital for each key, with the key's ID and alias behind it. */
  public static final String HELD_VITAL = "masterKey ";

  /** How many keys that are in use it lacks. */
  public static final String LACKED_VITAL = "masterKeysLacked";

  /** Set while the newest key of some alias is not the one in use. */
  public static final String UNUSED_VITAL = "masterKeyUnused";

  /** Set if it has lately met a message that it could not decrypt. */
  public static final String UNREADABLE_VITAL = "unreadableMessages";

  private static final long LATELY_MILLIS = 60_000;

  private final MasterKey founding;
  private final AtomicLong unreadableWallMillis = new AtomicLong();
  private volatile Held held;

  /** The keys at one moment. */
  public static final class Held {
    public static final Held NONE = new Held(List.of());

    private final List<MasterKey> keys;
    private final Bytes ids;

    private Held(List<MasterKey> keys) {
      this.keys = List.copyOf(keys);
      var out = new Encoder(Integer.BYTES * keys.size());
      keys.forEach(key -> out.fixed32(key.id()));
      ids = out.toBytes();
    }

    /** As a receive names them to its shard. */
    public Bytes ids() {
      return ids;
    }

    @Nullable MasterKey withId(int id) {
      for (int i = keys.size() - 1; i >= 0; i--) {
        if (keys.get(i).id() == id) return keys.get(i);
      }
      return null;
    }
  }

  public Keyring(Bytes clusterSecret) {
    founding =
        new MasterKey(
            MasterKey.DEFAULT_ALIAS, Bytes.wrap(Crypto.derive(clusterSecret, "first master key")));
    held = new Held(List.of(founding));
  }

  /** Replaces all but the first. If it throws, it has changed nothing. */
  public void hold(List<MasterKey> added) {
    var all = new ArrayList<>(List.of(founding));
    all.addAll(added);
    if (added.size() > MAX_KEYS)
      throw new IllegalArgumentException("it has more than " + MAX_KEYS + " keys");
    var ids = new HashSet<Integer>();
    for (var key : all) {
      if (!ids.add(key.id()))
        throw new IllegalArgumentException("two keys have the ID " + MasterKey.show(key.id()));
    }
    held = new Held(all);
  }

  public List<MasterKey> keys() {
    return held.keys;
  }

  public Held held() {
    return held;
  }

  public @Nullable MasterKey withId(int id) {
    return held.withId(id);
  }

  /**
   * The key for new messages, which only the catalog can name. A line of this node's file may be
   * one that no other node has, and what it encrypted would be lost with it.
   */
  public @Nullable MasterKey inUse(String alias, Tenants catalog) {
    var chosen = catalog.masterKeyInUse(alias);
    if (chosen != null) return withId(chosen);
    return alias.equals(MasterKey.DEFAULT_ALIAS) ? founding : null;
  }

  /** Whether the catalog names a key for it which this node does not hold. */
  public boolean lacks(String alias, Tenants catalog) {
    var chosen = catalog.masterKeyInUse(alias);
    return chosen != null && withId(chosen) == null;
  }

  /** Returns whether it is the first in a while, and so worth a line in the log. */
  public boolean noteUnreadable(long wallMillis) {
    long noted = unreadableWallMillis.get();
    return wallMillis - noted > LATELY_MILLIS / 2
        && unreadableWallMillis.compareAndSet(noted, wallMillis);
  }

  /** Whether a message could not be decrypted lately. */
  public boolean hasMetUnreadable(long wallMillis) {
    return wallMillis - unreadableWallMillis.get() < LATELY_MILLIS;
  }

  public Map<String, Long> vitals(Tenants catalog, long wallMillis) {
    var vitals = new TreeMap<String, Long>();
    var newest = new TreeMap<String, MasterKey>();
    for (var key : keys()) {
      vitals.put(vitalOf(key), 1L);
      newest.put(key.alias(), key);
    }
    for (var key : newest.values()) {
      var used = inUse(key.alias(), catalog);
      boolean unused = used == null ? !lacks(key.alias(), catalog) : used.id() != key.id();
      if (unused) vitals.put(UNUSED_VITAL, 1L);
    }
    long lacked = catalog.masterKeysInUse().stream().filter(id -> withId(id) == null).count();
    if (lacked > 0) vitals.put(LACKED_VITAL, lacked);
    if (hasMetUnreadable(wallMillis)) vitals.put(UNREADABLE_VITAL, 1L);
    return vitals;
  }

  public static String vitalOf(MasterKey key) {
    return HELD_VITAL + MasterKey.show(key.id()) + " " + key.alias();
  }
}
