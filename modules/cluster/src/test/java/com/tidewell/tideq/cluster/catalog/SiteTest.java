package com.tidewell.tideq.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Member;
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
  void copyCannotTellOfARemovalButAClusterWithOneMovedFounderCan() {
    assertThat(original.mostlyAgreesWith(at("new1", "new2", "old3"), _ -> false)).isFalse();
    assertThat(original.mostlyAgreesWith(at("moved", "old2", "old3"), _ -> false)).isTrue();
  }

  @Test
  void proxiesBetweenFoundersMakeNoCopy() {
    assertThat(original.agreesButForProxies(at("old1", "proxy2", "proxy3"), _ -> false, _ -> true))
        .isTrue();
  }

  /** A node that has always reached the first through a proxy greets just as the copy does. */
  @Test
  void copyThatHasChangedOnlyOnePeerRefusesTheOriginal() {
    var copy = at("new1", "old2", "old3");

    assertThat(copy.agreesButForProxies(original, _ -> false, founder -> founder != 1)).isFalse();
    assertThat(copy.agreesButForProxies(copy, _ -> false, founder -> founder != 1)).isTrue();
  }

  @Test
  void norDoesItForANewNodeThatHasNotHeardOfTheRemoval() {
    var told = at("moved", "old2", "old3").without(node -> node == 1);

    assertThat(original.agreesButForProxies(told, _ -> false, _ -> true)).isTrue();
    assertThat(original.agreesWith(told, _ -> false)).isTrue();
    assertThat(original.agreesWith(at("new1", "new2", "new3").without(_ -> true), _ -> false))
        .isFalse();
  }

  @Test
  void addressOfARemovedFounderDoesNotCount() {
    assertThat(original.agreesWith(at("gone", "old2", "old3"), node -> node == 1)).isTrue();
  }
}
