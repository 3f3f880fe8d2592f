package com.tidewell.tideq.server.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.LoggingEvent;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.gateway.actions.AuditLine;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
@SuppressWarnings("FutureReturnValueIgnored") // Lines that only fill the buffer.
class LogOutputTest {
  private static final String KILOBYTE = "x".repeat(1 << 10);

  private final LoggerContext context = new LoggerContext();
  private final LogOutput output = new LogOutput();

  @Test
  void aStalledReaderCostsOrdinaryLinesThenNewCallsAndNeverAnOutcome() {
    var reading = new CompletableFuture<Boolean>();
    var read =
        new ByteArrayOutputStream() {
          @Override
          public void write(byte[] line) {
            reading.join();
            writeBytes(line);
          }
        };
    output.writeTo(read);

    for (int i = 0; i < 3_000; i++) log("ordinary " + KILOBYTE);
    long dropped = output.droppedLines();
    assertThat(dropped).isGreaterThan(3_000 - (LogOutput.ORDINARY_BYTES >> 10));

    var first = audit("first", true);
    assertThat(first).isNotDone();
    for (long i = 0; i < LogOutput.AUDIT_BYTES >> 10; i++) audit(KILOBYTE, true);
    assertThat(audit("refused", true)).isCompletedWithValue(false);
    var outcome = audit("outcome", false);
    output.flush();
    assertThat(output.stalledSeconds()).isPositive();

    reading.complete(true);
    assertThat(outcome.join()).isTrue();
    assertThat(first).isCompletedWithValue(true);
    var lines = read.toString(UTF_8).lines().toList();
    assertThat(lines.stream().filter(line -> line.contains("ordinary")).count())
        .isEqualTo(3_000 - dropped);
    assertThat(lines).noneMatch(line -> line.contains("refused"));
    assertThat(output.stalledSeconds()).isZero();
  }

  @Test
  void aReaderThatHasGoneLetsNoAuditedCallBegin() throws IOException {
    var closed = OutputStream.nullOutputStream();
    closed.close();
    output.writeTo(closed);

    assertThat(audit("first", true).join()).isFalse();
    assertThat(output.droppedLines()).isEqualTo(1);
  }

  @CanIgnoreReturnValue
  private CompletableFuture<Boolean> audit(String text, boolean opensCall) {
    var line = new AuditLine(text, opensCall);
    log(line);
    return line.written();
  }

  private void log(Object argument) {
    output.append(
        new LoggingEvent(
            "", context.getLogger("test"), Level.INFO, "{}", null, new Object[] {argument}));
  }
}
