package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.storage.Pages;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Which location pages point into each segment or cold file, so that a segment's survivors are
 * found without reading it. A segment's list only grows, and goes when its last body does.
 *
 * <p>Row 0 of a segment holds its counts, and each later row the pages listed between two saves.
 */
final class Manifest {
  private static final class Segment extends RowCache.Row {
    final long number;

    /** Each page's subject and number. Replaced, since a cleared list keeps its array. */
    LongArrayList unsaved = new LongArrayList();

    long bodies;

    /** The rows that the table has for it. */
    int rows;

    Segment(long number) {
      this.number = number;
    }

    @Override
    int heapBytes() {
      return Long.BYTES * unsaved.elements().length;
    }

    List<PageId> unsavedPages() {
      var pages = new ArrayList<PageId>(unsaved.size() / 2);
      for (int i = 0; i < unsaved.size(); i += 2)
        pages.add(new PageId(unsaved.getLong(i), unsaved.getLong(i + 1)));
      return pages;
    }
  }

  private final Pages table;
  private final long segmentBytes;
  private final RowCache<Segment> segments;

  Manifest(Pages table, long segmentBytes, long cacheBytes) {
    this.table = table;
    this.segmentBytes = segmentBytes;
    segments = new RowCache<>(cacheBytes, (number, _) -> read(number), this::write);
  }

  /** Counts a body that is about to be put into the page. */
  void add(LocationPage page, long address) {
    long number = address / segmentBytes;
    var segment = segments.get(number, 0);
    segment.bodies++;
    boolean listed = !page.isEmpty() && page.address(page.lastSlot()) / segmentBytes == number;
    if (!listed) {
      segment.unsaved.add(page.id().subject());
      segment.unsaved.add(page.id().number());
    }
    segments.changed(segment);
  }

  void remove(long address) {
    var segment = segments.get(address / segmentBytes, 0);
    Invariant.check(segment.bodies > 0, "segment %d has no body at %d", segment.number, address);
    if (--segment.bodies == 0) {
      for (int row = 0; row < segment.rows; row++) table.delete(key(segment, row));
      segment.rows = 0;
      segment.unsaved = new LongArrayList();
    }
    segments.changed(segment);
  }

  long bodiesIn(long number) {
    return segments.peek(number, 0).bodies;
  }

  /** Adds every page that points into that segment, and some that no longer do. */
  void addPagesIn(long number, Set<PageId> pages) {
    var segment = segments.peek(number, 0);
    pages.addAll(segment.unsavedPages());
    for (int row = 1; row < segment.rows; row++) {
      var listed = Invariant.present(table.get(key(segment, row)), "a manifest row");
      pages.addAll(new Decoder(listed).list(PageId::decode));
    }
  }

  void save() {
    segments.writeBack();
  }

  private Segment read(long number) {
    var segment = new Segment(number);
    var counts = table.get(key(segment, 0));
    if (counts != null) {
      var in = new Decoder(counts);
      segment.bodies = in.number();
      segment.rows = in.smallNumber();
    }
    return segment;
  }

  private void write(Segment segment) {
    if (segment.bodies == 0) return;
    segment.rows = Math.max(segment.rows, 1);
    if (!segment.unsaved.isEmpty()) {
      var listed = new Encoder(4 * segment.unsaved.size()).list(segment.unsavedPages());
      table.put(key(segment, segment.rows++), listed.toBytes());
      segment.unsaved = new LongArrayList();
    }
    table.put(
        key(segment, 0), new Encoder(24).number(segment.bodies).number(segment.rows).toBytes());
  }

  private static Bytes key(Segment segment, int row) {
    return RowKind.MANIFEST.key(segment.number, row);
  }
}
