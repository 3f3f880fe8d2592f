package com.tidewell.tideq.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class BlockingClientTest {
  @Test
  void aLostAnswerIsNotForgottenInTheOutageThatFollows() throws Exception {
    try (var door = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var node = Executors.newSingleThreadExecutor();
        var client =
            new BlockingClient(List.of(URI.create("http://localhost:" + door.getLocalPort())))) {
      var firstByte =
          node.submit(() -> {
            try (var socket = door.accept();
                door) {
              return socket.getInputStream().read();
            }
          });

      var lost = failureOf(client, Duration.ofSeconds(3));
      var neverSent = failureOf(client, Duration.ZERO);

      assertThat(firstByte.get()).isEqualTo('P');
      assertThat(lost).hasMessageContaining("may have taken effect");
      assertThat(lost.mayHaveTakenEffect()).isTrue();
      assertThat(neverSent).hasMessageContaining("reached no node");
      assertThat(neverSent.mayHaveTakenEffect()).isFalse();
    }
  }

  private static CallFailedException failureOf(BlockingClient client, Duration patience) {
    return catchThrowableOfType(
        CallFailedException.class,
        () ->
            client.insist(
                new Credentials("a", "b"), Actions.sqs("Any"), Map.of(), patience, () -> {}));
  }
}
