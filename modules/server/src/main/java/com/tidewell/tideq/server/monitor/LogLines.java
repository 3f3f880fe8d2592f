package com.tidewell.tideq.server.monitor;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.LayoutBase;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.json.JsonMapper;

/** Lays a log event out as text or, with {@code TIDEQ_LOG_FORMAT=json}, as one flat JSON object. */
public final class LogLines extends LayoutBase<ILoggingEvent> {
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSS'Z'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  private boolean json;

  void setFormat(String format) {
    json = format.equalsIgnoreCase("json");
  }

  @Override
  public String doLayout(ILoggingEvent event) {
    return json ? json(event) : text(event);
  }

  private static String text(ILoggingEvent event) {
    var line =
        new StringBuilder(
            "%s %-5s [%s] %s: %s"
                .formatted(
                    TIME.format(event.getInstant()),
                    event.getLevel(),
                    event.getThreadName(),
                    source(event),
                    event.getFormattedMessage()));
    fields(event).forEach((key, value) -> line.append(' ').append(key).append('=').append(value));
    return line.append('\n')
        .append(ThrowableProxyUtil.asString(event.getThrowableProxy()))
        .toString();
  }

  private static String json(ILoggingEvent event) {
    var mapper = JsonMapper.shared();
    var line =
        mapper
            .createObjectNode()
            .put("time", TIME.format(event.getInstant()))
            .put("level", event.getLevel().toString())
            .put("thread", event.getThreadName())
            .put("source", source(event));
    // An audit entry is a JSON object already.
    if (source(event).equals("audit"))
      line.setAll(mapper.readTree(event.getFormattedMessage()).asObject());
    else line.put("message", event.getFormattedMessage());
    fields(event).forEach(line::putPOJO);
    if (event.getThrowableProxy() != null)
      line.put("stack", ThrowableProxyUtil.asString(event.getThrowableProxy()));
    return mapper.writer().with(JsonWriteFeature.ESCAPE_NON_ASCII).writeValueAsString(line) + "\n";
  }

  private static Map<String, Object> fields(ILoggingEvent event) {
    var fields = new LinkedHashMap<String, Object>();
    if (event.getKeyValuePairs() != null)
      event.getKeyValuePairs().forEach(pair -> fields.put(pair.key, pair.value));
    return fields;
  }

  private static String source(ILoggingEvent event) {
    return event.getLoggerName().substring(event.getLoggerName().lastIndexOf('.') + 1);
  }
}
