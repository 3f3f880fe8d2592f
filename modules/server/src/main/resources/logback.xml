<configuration>
  <appender name="out" class="ch.qos.logback.core.ConsoleAppender">
    <filter class="com.tidewell.tideq.server.warmup.ScratchLogFilter"/>
    <encoder class="ch.qos.logback.core.encoder.LayoutWrappingEncoder">
      <layout class="com.tidewell.tideq.server.monitor.LogLines"><format>${TIDEQ_LOG_FORMAT:-text}</format></layout>
    </encoder>
  </appender>
  <logger name="audit" level="INFO"/>
  <!-- With only a loopback interface it warns, which would land in the output of commands. -->
  <logger name="io.netty.util.internal.MacAddressUtil" level="ERROR"/>
  <root level="${TIDEQ_LOG_LEVEL:-INFO}"><appender-ref ref="out"/></root>
</configuration>
