<configuration>
  <!-- To standard error, since standard output is for a command's result. NodeCommand turns a node's log to that. -->
  <appender name="out" class="com.tidewell.tideq.server.monitor.LogOutput">
    <filter class="com.tidewell.tideq.server.warmup.ScratchLogFilter"/>
    <format>${TIDEQ_LOG_FORMAT:-text}</format>
  </appender>
  <logger name="audit" level="${tideq.auditLevel:-INFO}"/>
  <!-- With only a loopback interface it warns, which every command would show. -->
  <logger name="io.netty.util.internal.MacAddressUtil" level="ERROR"/>
  <root level="${TIDEQ_LOG_LEVEL:-INFO}"><appender-ref ref="out"/></root>
</configuration>
