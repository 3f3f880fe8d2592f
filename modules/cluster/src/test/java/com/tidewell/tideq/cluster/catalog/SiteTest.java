package com.tidewell.tideq.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SiteTest {
  private final Site original = at("old1", "old2", "old3");

  private static Site at(String... peers) {
    return Site.of(
        IntStream.range(0, peers.length)
            .mapToObj(i -> new Member(i + 1, peers[i], "http://node", "", "", Member.Role.ACTIVE))
            .toList());
  }

  @Test
  void copyAtNewAddressesIsToldFromTheOriginal() {
    assertThat(original.overlaps(at("new1", "new2", "new3"), _ -> false)).isFalse();
  }

  /** A cluster whose first two founders have moved says just the same. */
  @Test
  @KnownBug("A copy of a cluster that keeps a live founder's address acts on the original")
  void copyThatKeepsOneAddressIsToldFromTheOriginal() {
    assertThat(original.overlaps(at("new1", "new2", "old3"), _ -> false)).isFalse();
  }
}
