package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * What memory holds of each dedup entry: 16 bits of its key's hash, and the link to the entry
 * before it in its bucket. Entries come and go in order, in blocks.
 */
final class DedupLinks {
  private static final int LINK = 0;
  private static final int FINGERPRINT = 4;
  private static final int ENTRY_BYTES = 6;
  private static final int BLOCK_ENTRIES = 4096;
  private static final int HEAP_BLOCKS = 2;

  private final DedupBudget.Share share;

  /** A ring, whose length is a power of two, indexed by block number. */
  private @Nullable Memory[] blocks = new Memory[1];

  private long firstBlock;
  private long endBlock;

  DedupLinks(DedupBudget.Share share) {
    this.share = share;
  }

  void add(long entry, short fingerprint, int link) {
    if (entry / BLOCK_ENTRIES >= endBlock || firstBlock == endBlock) open(entry / BLOCK_ENTRIES);
    var block = block(entry);
    block.putInt(offset(entry) + LINK, link);
    block.putShort(offset(entry) + FINGERPRINT, fingerprint);
  }

  int link(long entry) {
    return block(entry).getInt(offset(entry) + LINK);
  }

  short fingerprint(long entry) {
    return block(entry).getShort(offset(entry) + FINGERPRINT);
  }

  void dropBefore(long entry) {
    while (firstBlock < Math.min(endBlock, entry / BLOCK_ENTRIES)) {
      share.free(block(firstBlock * BLOCK_ENTRIES));
      blocks[place(firstBlock++)] = null;
    }
  }

  void clear() {
    dropBefore(Long.MAX_VALUE);
  }

  private void open(long number) {
    if (firstBlock == endBlock) firstBlock = number;
    if (number - firstBlock == blocks.length) {
      @Nullable Memory[] wider = new Memory[2 * blocks.length];
      for (long block = firstBlock; block < number; block++) {
        wider[(int) (block % wider.length)] = blocks[place(block)];
      }
      blocks = wider;
    }
    blocks[place(number)] =
        share.allocate(BLOCK_ENTRIES * ENTRY_BYTES, number - firstBlock < HEAP_BLOCKS);
    endBlock = number + 1;
  }

  private Memory block(long entry) {
    return Invariant.present(blocks[place(entry / BLOCK_ENTRIES)], "a block of dedup links");
  }

  private int place(long block) {
    return (int) block & (blocks.length - 1);
  }

  private static long offset(long entry) {
    return entry % BLOCK_ENTRIES * ENTRY_BYTES;
  }
}
