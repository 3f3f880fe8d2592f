package com.tidewell.tideq.server.monitor;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.metrics.Figures;
import com.tidewell.tideq.base.Bytes;
import io.prometheus.metrics.model.snapshots.Labels;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/**
 * The text of {@code /metrics/queues} for one tenant. A queue has figures for all its parts or for
 * none, so that no sum is too low.
 *
 * @param isListCurrent whether a quorum of the catalog has confirmed the list
 */
record TenantPage(
    String tenant,
    List<Queue> queues,
    boolean isListCurrent,
    Map<Long, Figures> bySubject,
    LongPredicate takesDeadLetters) {
  private static final class BoundedBuffer extends ByteArrayOutputStream {
    private final long mostBytes;

    BoundedBuffer(long mostBytes) {
      this.mostBytes = mostBytes;
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
      if ((long) count + length > mostBytes)
        throw new ScrapeException(
            406,
            "The page is too large. Accept gzip (curl --compressed), or ask for some queues with prefix=TEXT.");
      super.write(bytes, offset, length);
    }
  }

  private static final class FastGzip extends GZIPOutputStream {
    FastGzip(OutputStream out) throws IOException {
      super(out, 8 << 10);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }

  Bytes render(boolean gzip, long mostBytes) {
    var buffer = new BoundedBuffer(mostBytes);
    try (OutputStream text = gzip ? new FastGzip(buffer) : buffer) {
      describe(new Families(text));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Bytes.wrap(buffer.toByteArray());
  }

  private void describe(Families out) {
    var up = new LinkedHashMap<Labels, Boolean>();
    var rows = new LinkedHashMap<Labels, Figures>();
    var deadLetters = new LinkedHashMap<Labels, Figures>();
    for (var queue : queues) {
      boolean isUp = queue.parts().stream().allMatch(part -> bySubject.containsKey(part.subject()));
      up.put(Labels.of("queue", queue.name(), "tenant", tenant), isUp);
      for (var part : queue.parts()) {
        var figures = bySubject.get(part.subject());
        if (figures == null || !isUp) break;
        var labels = QueueMetrics.labelsOf(tenant, queue.name(), part.shard());
        rows.merge(labels, figures, Figures::plus);
        if (takesDeadLetters.test(part.subject()))
          deadLetters.merge(labels, figures, Figures::plus);
      }
    }
    out.gauges(
        "tideq_queue_list_current",
        "0 if the catalog did not answer, so that the newest queues may be missing.",
        Map.of(Labels.of("tenant", tenant), isListCurrent),
        is -> is ? 1 : 0);
    out.gauges(
        "tideq_queue_up",
        "0 if the queue could not be read, and so has no other series.",
        up,
        is -> is ? 1 : 0);
    QueueMetrics.describe(out, rows, deadLetters);
    out.counters(
        "tideq_queue_received_messages", "Deliveries to workers.", rows, Figures::received);
    out.counters(
        "tideq_queue_deleted_messages", "Deleted by their receipts.", rows, Figures::deleted);
  }
}
