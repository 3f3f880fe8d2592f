package com.tidewell.tideq.api;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * Which of a tenant's keys were made with which, directly or through others.
 *
 * <p>Invariant: <b>a key names each of its makers that still exists,</b> so deleting one in between
 * hides nothing. Of those that have gone it names the latest few, and the operator's key that began
 * the line.
 */
public final class Lineage {
  private static final int MOST_GONE_MAKERS = 8;
  private static final Splitter IDS = Splitter.on(' ').omitEmptyStrings();

  private Lineage() {}

  /** The IDs that it names, its own maker's first. None for a key that an operator made. */
  public static List<String> makersOf(TenantKey key) {
    return IDS.splitToList(key.traits().madeBy());
  }

  /** Those of the tenant's keys that were made with that one, which may have gone. */
  public static List<TenantKey> madeWith(String id, List<TenantKey> keys) {
    return keys.stream().filter(key -> allMakersOf(key, keys).contains(id)).toList();
  }

  /** The key, naming its makers' makers too. One from release 0.4.0 names only its own. */
  public static TenantKey traced(TenantKey key, List<TenantKey> keys) {
    var all = allMakersOf(key, keys);
    var named = new ArrayList<String>();
    int gone = 0;
    for (String id : all) {
      boolean exists = keys.stream().anyMatch(each -> each.id().equals(id));
      if (exists || ++gone <= MOST_GONE_MAKERS || id.equals(all.getLast())) named.add(id);
    }
    var traits = key.traits();
    return key.with(
        new TenantKey.Traits(
            String.join(" ", named), traits.inactiveSeconds(), traits.role(), traits.duty()));
  }

  /** Whether {@link #traced} may have left out some of its makers that have gone. */
  public static boolean mayBeCut(TenantKey key, Predicate<String> exists) {
    return makersOf(key).stream().filter(exists.negate()).count() >= MOST_GONE_MAKERS;
  }

  /** The last that a key names may be the only way to earlier ones. */
  private static List<String> allMakersOf(TenantKey key, List<TenantKey> keys) {
    var all = new LinkedHashSet<String>();
    var more = makersOf(key);
    while (all.addAll(more)) {
      String earliest = all.getLast();
      more =
          keys.stream()
              .filter(each -> each.id().equals(earliest))
              .flatMap(each -> makersOf(each).stream())
              .toList();
    }
    return List.copyOf(all);
  }
}
