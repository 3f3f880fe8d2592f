package com.tidewell.tideq.harness.rig;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LinkTest {
  private final Direction there = new Direction();
  private final Direction back = new Direction();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCutHoldsOneDirectionUntilItIsMendedWhicheverEndDialled(boolean fromDialler)
      throws IOException {
    try (var node = Ports.listen(0);
        var link = new Link(0, node.getLocalPort(), there, back);
        var dialler = new Socket(InetAddress.getLoopbackAddress(), link.port());
        var dialled = node.accept()) {
      Socket muted = fromDialler ? dialler : dialled;
      Socket other = fromDialler ? dialled : dialler;
      Direction direction = fromDialler ? there : back;

      direction.cut();
      muted.getOutputStream().write(1);
      other.getOutputStream().write(2);

      assertThat(muted.getInputStream().read()).isEqualTo(2);
      other.setSoTimeout(200);
      assertThatThrownBy(other.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
      direction.mend();
      other.setSoTimeout(0);
      assertThat(other.getInputStream().read()).isEqualTo(1);
    }
  }
}
