package com.tidewell.tideq.server.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.LoggingEvent;
import org.junit.jupiter.api.Test;
import org.slf4j.event.KeyValuePair;
import tools.jackson.databind.json.JsonMapper;

class LogLinesTest {
  @Test
  void aFailureIsOneJsonLineWithItsFieldsAndItsStack() {
    String line = layOut("json", "calls", "two\nlines", new IllegalStateException("bug"));

    assertThat(line).hasLineCount(1);
    var entry = JsonMapper.shared().readTree(line);
    assertThat(entry.path("message").asString()).isEqualTo("two\nlines");
    assertThat(entry.path("requestId").asString()).isEqualTo("r-1");
    assertThat(entry.path("stack").asString()).contains("IllegalStateException: bug");
  }

  @Test
  void anAuditEntrysMembersBecomeFieldsOfTheLine() {
    var entry =
        JsonMapper.shared().readTree(layOut("json", "audit", "{\"action\":\"PurgeQueue\"}", null));
    assertThat(entry.path("action").asString()).isEqualTo("PurgeQueue");
  }

  @Test
  void textHasItsFieldsAtTheEnd() {
    assertThat(layOut("text", "a.b.calls", "A call failed", null))
        .endsWith("] calls: A call failed requestId=r-1\n");
  }

  private static String layOut(String format, String source, String message, Throwable cause) {
    var event =
        new LoggingEvent(
            "", new LoggerContext().getLogger(source), Level.WARN, message, cause, null);
    event.addKeyValuePair(new KeyValuePair("requestId", "r-1"));
    var layout = new LogLines();
    layout.setFormat(format);
    return layout.doLayout(event);
  }
}
