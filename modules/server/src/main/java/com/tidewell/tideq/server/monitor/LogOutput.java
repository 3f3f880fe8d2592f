package com.tidewell.tideq.server.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import com.tidewell.tideq.gateway.actions.AuditLine;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Writes the log from a thread of its own, since whatever reads it may stop. Lines wait in a
 * bounded buffer. When that is full, ordinary ones are dropped and counted, and those that would
 * open an audited call are refused. A call that has begun keeps all its lines.
 *
 * <p>Logback's own queue bounds lines and not bytes, and tells nobody what it wrote or dropped.
 */
public final class LogOutput extends UnsynchronizedAppenderBase<ILoggingEvent> {
  static final long ORDINARY_BYTES = 1 << 20;

  /** More, so that a flood of other lines keeps no audited call out. */
  static final long AUDIT_BYTES = 2 * ORDINARY_BYTES;

  /** What a waiting line takes on the heap beside its text. */
  private static final int LINE_OVERHEAD_BYTES = 128;

  private static final long FLUSH_MILLIS = 1_000;
  private static final long IDLE = Long.MIN_VALUE;

  private final LogLines layout = new LogLines();
  private final Executor writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("log-output").daemon().factory());
  private final AtomicLong waitingBytes = new AtomicLong();
  private final AtomicLong droppedLines = new AtomicLong();
  private volatile OutputStream target = System.err;
  private volatile long writingSinceNanos = IDLE;

  /** The one that logback.xml names. */
  public static LogOutput ofProcess() {
    var root = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    return (LogOutput) Objects.requireNonNull(root.getAppender("out"));
  }

  /** Called by logback, with the value in logback.xml. */
  public void setFormat(String format) {
    layout.setFormat(format);
  }

  public void writeTo(OutputStream stream) {
    target = stream;
  }

  @Override
  public void start() {
    Runtime.getRuntime().addShutdownHook(new Thread(this::flush, "log-flush"));
    super.start();
  }

  /** Waits for the lines so far, but not for long: a stop must not hang on the log's reader. */
  public void flush() {
    CompletableFuture.runAsync(() -> {}, writer)
        .completeOnTimeout(null, FLUSH_MILLIS, TimeUnit.MILLISECONDS)
        .join();
  }

  long droppedLines() {
    return droppedLines.get();
  }

  /** How long the line that is being written has waited for the log's reader. */
  double stalledSeconds() {
    long since = writingSinceNanos;
    return since == IDLE ? 0 : (System.nanoTime() - since) / 1e9;
  }

  @Override
  protected void append(ILoggingEvent event) {
    var audit = auditLineOf(event);
    long limitBytes =
        audit == null ? ORDINARY_BYTES : audit.opensCall() ? AUDIT_BYTES : Long.MAX_VALUE;
    var written =
        waitingBytes.get() < limitBytes
            ? writeLater(layout.doLayout(event).getBytes(UTF_8))
            : CompletableFuture.completedFuture(drop());
    if (audit != null) audit.follow(written);
  }

  private CompletableFuture<Boolean> writeLater(byte[] line) {
    waitingBytes.addAndGet(line.length + LINE_OVERHEAD_BYTES);
    return CompletableFuture.supplyAsync(() -> write(line), writer);
  }

  private boolean write(byte[] line) {
    writingSinceNanos = System.nanoTime();
    try {
      target.write(line);
      return true;
    } catch (IOException _) {
      return drop();
    } finally {
      writingSinceNanos = IDLE;
      waitingBytes.addAndGet(-(line.length + LINE_OVERHEAD_BYTES));
    }
  }

  private boolean drop() {
    droppedLines.incrementAndGet();
    return false;
  }

  private static @Nullable AuditLine auditLineOf(ILoggingEvent event) {
    var arguments = event.getArgumentArray();
    return arguments != null && arguments.length == 1 && arguments[0] instanceof AuditLine line
        ? line
        : null;
  }
}
