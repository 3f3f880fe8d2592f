<configuration>
  <appender name="out" class="ch.qos.logback.core.ConsoleAppender">
    <!-- Standard output is for a command's result. NodeCommand turns a node's log to it. -->
    <target>System.err</target>
    <filter class="com.tidewell.tideq.server.warmup.ScratchLogFilter"/>
    <encoder class="ch.qos.logback.core.encoder.LayoutWrappingEncoder">
      <layout class="com.tidewell.tideq.server.monitor.LogLines"><format>${TIDEQ_LOG_FORMAT:-text}</format></layout>
    </encoder>
  </appender>
  <logger name="audit" level="${tideq.auditLevel:-INFO}"/>
  <!-- With only a loopback interface it warns, which every command would show. -->
  <logger name="io.netty.util.internal.MacAddressUtil" level="ERROR"/>
  <root level="${TIDEQ_LOG_LEVEL:-INFO}"><appender-ref ref="out"/></root>
</configuration>
