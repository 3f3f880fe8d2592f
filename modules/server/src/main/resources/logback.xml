<configuration>
  <appender name="out" class="ch.qos.logback.core.ConsoleAppender">
    <encoder><pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z',UTC} %-5level [%thread] %logger{0}: %msg%n</pattern></encoder>
  </appender>
  <logger name="audit" level="INFO"/>
  <root level="${TIDEQ_LOG_LEVEL:-INFO}"><appender-ref ref="out"/></root>
</configuration>
