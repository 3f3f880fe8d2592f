package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.disk.Disk;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Blocks that have been read ahead for queues that are being drained. It has memory of its own, so
 * a drain pushes no live message out of the log's cache. A block is given up once a read has passed
 * its end, and otherwise the oldest goes first.
 *
 * <p>It vouches for nothing: whoever takes a record from it checks that record. Safe for any
 * thread.
 */
final class AheadCache {
  private static final int NONE = -1;

  private final Disk disk;
  private final int blockBytes;
  private final int blocksPerChunk;
  private final int capacity;
  private final List<ByteBuffer> chunks = new ArrayList<>();

  /** By the block's address. */
  private final Long2IntLinkedOpenHashMap slots = new Long2IntLinkedOpenHashMap();

  private final AtomicInteger shares = new AtomicInteger();

  /** Until then, the readers of a cold copy do not meet at the lock for each body. */
  private volatile boolean isInUse;

  AheadCache(Disk disk, StorageSettings settings) {
    this.disk = disk;
    blockBytes = settings.blockBytes();
    blocksPerChunk = settings.chunkBytes() / blockBytes;
    capacity = (int) Math.max(1, settings.readAheadBytes() / blockBytes);
    slots.defaultReturnValue(NONE);
  }

  /** Changes the number of shares, and gives the size of one. */
  long share(int moreShares) {
    return (long) capacity * blockBytes / Math.max(1, shares.addAndGet(moreShares));
  }

  long blockOf(long address) {
    return address - address % blockBytes;
  }

  /** Takes bytes that start at a block. */
  void put(long address, Bytes bytes) {
    for (int at = 0; at < bytes.length(); at += blockBytes)
      putBlock(
          address + at,
          bytes.array(),
          bytes.offset() + at,
          Math.min(blockBytes, bytes.length() - at));
  }

  /** By its first and last blocks. */
  boolean holds(long address, int length) {
    if (!isInUse) return false;
    synchronized (this) {
      return slots.containsKey(blockOf(address))
          && slots.containsKey(blockOf(address + length - 1));
    }
  }

  /** Copies the bytes out. False if any of them is not here. */
  synchronized boolean take(long address, byte[] into, int length) {
    for (int done = 0; done < length; ) {
      long block = blockOf(address + done);
      int slot = slots.get(block);
      if (slot == NONE) return false;
      int from = (int) (address + done - block);
      int count = Math.min(length - done, blockBytes - from);
      chunkOf(slot).get(offsetOf(slot) + from, into, done, count);
      done += count;
      // It stays until its place is needed, for a record that is read twice or out of turn.
      if (from + count == blockBytes) slots.getAndMoveToFirst(block);
    }
    return true;
  }

  private synchronized void putBlock(long address, byte[] source, int from, int length) {
    isInUse = true;
    int slot = slots.get(address);
    if (slot == NONE) slot = slots.size() < capacity ? slots.size() : slots.removeFirstInt();
    if (slot == chunks.size() * blocksPerChunk)
      chunks.add(disk.allocate(blocksPerChunk * blockBytes));
    slots.putAndMoveToLast(address, slot);
    chunkOf(slot).put(offsetOf(slot), source, from, length);
  }

  private ByteBuffer chunkOf(int slot) {
    return chunks.get(slot / blocksPerChunk);
  }

  private int offsetOf(int slot) {
    return slot % blocksPerChunk * blockBytes;
  }
}
