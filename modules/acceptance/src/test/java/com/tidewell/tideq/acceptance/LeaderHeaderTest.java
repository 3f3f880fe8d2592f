package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class LeaderHeaderTest {
  /** The endpoints that the answers name, when each node is sent one message. */
  private static List<URI> namedLeaders(Tenant tenant, String url) {
    return IntStream.rangeClosed(1, tenant.endpoints().size())
        .mapToObj(node -> tenant.sqs(node).sendMessage(r -> r.queueUrl(url).messageBody("ping")))
        .flatMap(sent -> sent.sdkHttpResponse().firstMatchingHeader("Tideq-Leader").stream())
        .map(URI::create)
        .toList();
  }

  @Test
  void aForwardedCallsAnswerNamesTheNodeThatServedIt(Tenant tenant) {
    var named = namedLeaders(tenant, tenant.createQueue("pings"));

    // The lead may move between two of the calls.
    assertThat(named).isNotEmpty().isSubsetOf(tenant.endpoints());
  }

  @Test
  void aWideQueueHasNoOneLeader(Tenant tenant) {
    String url = tenant.createQueue("pings", "Width", "3");
    var sent = tenant.sqs().sendMessage(r -> r.queueUrl(url).messageBody("ping"));

    assertThat(namedLeaders(tenant, url)).isEmpty();
    assertThat(sent.sdkHttpResponse().firstMatchingHeader("Tideq-Node")).contains("0");
  }
}
