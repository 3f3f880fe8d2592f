package com.tidewell.tideq.stream;

import com.tidewell.tideq.storage.Pages;
import java.util.function.LongPredicate;

/**
 * {@link LabelCounts} for blocks of three sizes, which let a search pass over a million unwanted
 * messages with one read. It covers each subject from its {@code labelledFrom}.
 */
final class LabelIndex {
  /** The blocks' sizes as powers of two, the largest first. */
  private static final int[] BLOCK_BITS = {20, 15, 10};

  private final RowCache<LabelCounts> blocks;

  LabelIndex(Pages table, long cacheBytes) {
    var rows = new RowWriter(table);
    blocks =
        new RowCache<>(
            cacheBytes,
            (subject, block) ->
                new LabelCounts(subject, block, table.get(RowKind.LABELS.key(subject, block))),
            counts -> {
              if (counts.isEmpty()) rows.delete(RowKind.LABELS, counts.subject, counts.block);
              else rows.put(RowKind.LABELS, counts.subject, counts.block, counts);
            });
  }

  /** The last sequence number of the smallest block that has this one. */
  static long endOfBlock(long sequence) {
    return sequence | ((1L << BLOCK_BITS[BLOCK_BITS.length - 1]) - 1);
  }

  void add(long subject, long sequence, long label) {
    for (int bits : BLOCK_BITS) {
      var counts = block(subject, sequence, bits);
      counts.add(label);
      blocks.changed(counts);
    }
  }

  void remove(long subject, long sequence, long label) {
    for (int bits : BLOCK_BITS) {
      var counts = block(subject, sequence, bits);
      counts.remove(label);
      blocks.changed(counts);
    }
  }

  /** What follows the largest block around that message with no wanted label, or else itself. */
  long skip(long subject, long sequence, LongPredicate wanted) {
    for (int bits : BLOCK_BITS) {
      if (!block(subject, sequence, bits).mayHold(wanted)) return ((sequence >>> bits) + 1) << bits;
    }
    return sequence;
  }

  void save() {
    blocks.writeBack();
  }

  private LabelCounts block(long subject, long sequence, int bits) {
    return blocks.get(subject, (long) bits << 56 | sequence >>> bits);
  }
}
