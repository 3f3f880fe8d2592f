package com.tidewell.tideq.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class TimetableTest {
  private static final long FAR_NANOS = 100_000_000;

  private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  private final NettyLoop loop = new NettyLoop("loop", failures::add);
  private final Timetable timetable = new Timetable(loop, 1_000_000);
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

  @AfterEach
  void stop() {
    loop.close();
    assertThat(failures).isEmpty();
  }

  @Test
  void aQuietLoopSendsInTheSameTurn() throws Exception {
    loop.execute(() -> {
      timetable.book(() -> depart(FAR_NANOS));
      loop.atEndOfTurn(() -> events.add("end of turn"));
    });

    assertThat(events.take()).isEqualTo("departed");
    assertThat(events.take()).isEqualTo("end of turn");
  }

  @Test
  void eachFrameToAFarPeerPutsTheNextDepartureOff() throws Exception {
    var waitedNanos = new LinkedBlockingQueue<Long>();

    loop.execute(() -> {
      long startNanos = System.nanoTime();
      for (int link = 0; link < 3; link++) timetable.book(() -> depart(FAR_NANOS));
      loop.atEndOfTurn(() ->
          timetable.book(() -> {
            waitedNanos.add(System.nanoTime() - startNanos);
            return 0;
          }));
    });

    assertThat(waitedNanos.take()).isGreaterThan(2_900_000);
  }

  private long depart(long roundTripNanos) {
    events.add("departed");
    return roundTripNanos;
  }
}
