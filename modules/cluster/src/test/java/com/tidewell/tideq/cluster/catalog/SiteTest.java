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
    assertThat(original.agreesWith(at("new1", "new2", "new3"), _ -> false)).isFalse();
  }

  @Test
  void copyThatKeepsOneAddressIsToldFromTheOriginal() {
    assertThat(original.agreesWith(at("new1", "new2", "old3"), _ -> false)).isFalse();
  }

  @Test
  void proxiesBetweenFoundersMakeNoCopy() {
    assertThat(original.agreesButForProxies(at("old1", "proxy2", "proxy3"), _ -> false)).isTrue();
  }

  /** A founder that reaches the first through a proxy says just the same. */
  @Test
  @KnownBug("A copy's node that takes the address of a stopped original can act on the original")
  void copyThatHasChangedOnlyOnePeerIsToldFromTheOriginal() {
    assertThat(original.agreesButForProxies(at("new1", "old2", "old3"), _ -> false)).isFalse();
  }

  @Test
  void norDoesItForANewNodeThatHasNotHeardOfTheRemoval() {
    var told = at("moved", "old2", "old3").without(node -> node == 1);

    assertThat(original.agreesButForProxies(told, _ -> false)).isTrue();
    assertThat(original.agreesWith(told, _ -> false)).isTrue();
    assertThat(original.agreesWith(at("new1", "new2", "new3").without(_ -> true), _ -> false))
        .isFalse();
  }

  @Test
  void addressOfARemovedFounderDoesNotCount() {
    assertThat(original.agreesWith(at("gone", "old2", "old3"), node -> node == 1)).isTrue();
  }
}
