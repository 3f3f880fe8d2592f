package com.tidewell.tideq.raft.message;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.raft.RaftSettings;
import com.tidewell.tideq.storage.PageReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A bounded run of a table's pages.
 *
 * @param nextKey where the next batch starts, or null if this is the last
 */
public record PageBatch(Bytes fromKey, List<Page> pages, @Nullable Bytes nextKey)
    implements Encodable {
  public record Page(Bytes key, Bytes value) implements Encodable {
    private static final int OVERHEAD_BYTES = 32;

    int weightBytes() {
      return key.length() + value.length() + OVERHEAD_BYTES;
    }

    @Override
    public void encode(Encoder out) {
      out.bytes(key).bytes(value);
    }
  }

  public static PageBatch read(PageReader table, Bytes fromKey, int limitBytes) {
    var collector = new Collector(limitBytes);
    table.scanFrom(fromKey, collector);
    return new PageBatch(fromKey, collector.pages, collector.nextKey);
  }

  /** How long to rest after this batch, to keep to the pace of bulk work. */
  public long restMillis(RaftSettings settings) {
    return 1000 * pages.stream().mapToLong(Page::weightBytes).sum() / settings.bulkBytesPerSecond();
  }

  @Override
  public void encode(Encoder out) {
    out.bytes(fromKey).list(pages).bool(nextKey != null);
    if (nextKey != null) out.bytes(nextKey);
  }

  static PageBatch decode(Decoder in) {
    return new PageBatch(
        in.bytes(), in.list(d -> new Page(d.bytes(), d.bytes())), in.bool() ? in.bytes() : null);
  }

  private static final class Collector implements PageReader.Visitor {
    private final List<Page> pages = new ArrayList<>();
    private long roomBytes;
    private @Nullable Bytes nextKey;

    Collector(int limitBytes) {
      roomBytes = limitBytes;
    }

    @Override
    public boolean visit(Bytes key, Bytes value) {
      if (roomBytes <= 0) {
        nextKey = key;
        return false;
      }
      var page = new Page(key, value);
      pages.add(page);
      roomBytes -= page.weightBytes();
      return true;
    }
  }
}
