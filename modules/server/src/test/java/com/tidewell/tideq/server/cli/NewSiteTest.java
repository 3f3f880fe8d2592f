package com.tidewell.tideq.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.api.Member;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NewSiteTest {
  private static final String LIVE = "https://queues.example.com";

  @Test
  void aRestoreKeepsThePublicUrlAndARehearsalDoesNot() throws IOException {
    var old = Founding.of(hosts("10.0.0.1", 9000, 1, LIVE), 1, false);
    var planned = hosts("10.0.0.2", 9000, 1, null);

    var restored = NewSite.of(old, List.of(), planned, List.of(), false).config(1);
    var rehearsed = NewSite.of(old, List.of(), planned, List.of(), true).config(1);

    assertThat(restored.publicUrl()).isEqualTo(LIVE);
    assertThat(restored.behindTlsProxy()).isTrue();
    assertThat(rehearsed.publicUrl()).isNull();
    assertThat(rehearsed.behindTlsProxy()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {LIVE, "https://Queues.Example.com:443/", "https://10.0.0.1:9000", "https://b:1"})
  void aRehearsalsOwnUrlMayNotLeadToTheLiveSite(String url) throws IOException {
    var old = Founding.of(hosts("10.0.0.1", 9000, 1, LIVE), 1, false);
    var planned = hosts("10.0.0.2", 9000, 1, url);

    assertThatThrownBy(() -> NewSite.of(old, List.of(), planned, List.of("http://b:1"), true))
        .hasMessageStartingWith(url + " is an address of the old site");
  }

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1", "10.0.0.1"})
  void twoSitesOnOneHostShareNoAddressThoughAFounderWasRemoved(String host) throws IOException {
    var old = Founding.of(hosts(host, 7000, 2, null), 1, false);
    var removed =
        List.of(old.founders().getFirst().toFounder().asMember().withRole(Member.Role.REMOVED));

    var real = NewSite.of(old, removed, hosts(host, 7100, 1, null), List.of(), false);
    var copy = NewSite.of(real.founding(), removed, hosts(host, 7200, 1, null), List.of(), true);

    assertThat(copy.addresses()).doesNotContainAnyElementsOf(real.addresses());
    assertThat(copy.config(2).founders()).hasSize(2);
  }

  private static Hosts hosts(String host, int port, int count, @Nullable String proxyUrl) {
    var nodes =
        IntStream.range(0, count)
            .mapToObj(i -> new Hosts.Host(host, port + i, null, null, null, null, null, null));
    return new Hosts(null, null, null, proxyUrl, proxyUrl != null, null, nodes.toList());
  }
}
