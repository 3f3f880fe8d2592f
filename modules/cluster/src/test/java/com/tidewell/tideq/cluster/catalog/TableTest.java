package com.tidewell.tideq.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.HashSet;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class TableTest {
  /** As one that is filtered by a table does, on any loop but the home loop. */
  @Test
  void aViewThatChangesWhileItIsPutGivesTheEditsOfOneWalk() {
    var table = new Tables().masterKeys;
    var lookedAt = new HashSet<String>();
    var view = Maps.filterKeys(new TreeMap<>(Map.of("a", 1, "b", 2)), lookedAt::add);

    assertThat(table.putAll(view)).containsExactly(table.put("a", 1), table.put("b", 2));
  }
}
