package com.tidewell.tideq.simkit;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.disk.UnreadableException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** A file's bytes, and what it takes to undo the writes that have not been synced. */
final class SimFile {
  private static final int SECTOR_BYTES = 512;

  private record Overwritten(int position, Bytes before) {}

  private final long inode;
  private final List<Overwritten> unsynced = new ArrayList<>();
  private byte[] data = new byte[0];
  private int usedBytes;
  private int allocatedBytes;
  private int size;
  private int syncedSize;
  private int unreadablePosition = -1;

  boolean failsToOpen;

  /** Unknown, and so as late as can be, in a file that another build has left. */
  long writtenWallMillis = Long.MAX_VALUE;

  SimFile(long inode) {
    this.inode = inode;
  }

  static SimFile decode(Decoder in) {
    var file = new SimFile(in.number());
    file.size = in.smallNumber();
    file.data = in.bytes().toArray();
    file.usedBytes = file.data.length;
    return file;
  }

  long inode() {
    return inode;
  }

  int size() {
    return size;
  }

  /** Files are sparse: only the stretch that has been written or allocated takes room. */
  int takenBytes() {
    return Math.max(usedBytes, allocatedBytes);
  }

  void allocate(int bytes) {
    allocatedBytes = Math.max(allocatedBytes, bytes);
    size = Math.max(size, bytes);
  }

  int usedBytes() {
    return usedBytes;
  }

  void resize(int bytes) {
    size = bytes;
    allocatedBytes = Math.min(allocatedBytes, bytes);
    if (bytes >= usedBytes) return;
    data = Arrays.copyOf(data, bytes);
    usedBytes = bytes;
    unsynced.removeIf(write -> write.position + write.before.length() > bytes);
  }

  void failReadsOf(int position) {
    unreadablePosition = position;
  }

  Bytes read(long position, int bytes) {
    if (position <= unreadablePosition && unreadablePosition < position + bytes)
      throw new UnreadableException("simulated bad sector", null);
    return peek(position, bytes);
  }

  /** For the simulator itself, which no bad sector stops. */
  Bytes peek(long position, int bytes) {
    var result = new byte[Math.clamp(size - position, 0, bytes)];
    int stored = Math.clamp(usedBytes - position, 0, result.length);
    if (stored > 0) System.arraycopy(data, (int) position, result, 0, stored);
    return Bytes.wrap(result);
  }

  void write(int position, ByteBuffer bytes) {
    int end = position + bytes.remaining();
    use(end);
    // A disk puts a sector that is written anew somewhere else.
    if (position <= unreadablePosition && unreadablePosition < end) unreadablePosition = -1;
    unsynced.add(new Overwritten(position, Bytes.wrap(Arrays.copyOfRange(data, position, end))));
    bytes.get(data, position, bytes.remaining());
    size = Math.max(size, end);
  }

  void sync() {
    unsynced.clear();
    syncedSize = size;
  }

  /** Keeps all, none or some sectors of the unsynced writes, and may leave rubbish in others. */
  void cutPower(RandomGenerator random) {
    if (unsynced.isEmpty() && size == syncedSize) return;
    double lostShare = random.nextInt(3) / 2.0;
    for (var write : unsynced.reversed()) {
      for (int offset = 0; offset < write.before.length(); offset += SECTOR_BYTES) {
        if (random.nextDouble() >= lostShare) continue;
        int count = Math.min(SECTOR_BYTES, write.before.length() - offset);
        System.arraycopy(write.before.array(), offset, data, write.position + offset, count);
        if (random.nextInt(8) == 0) data[write.position + offset + random.nextInt(count)] ^= 0x55;
      }
    }
    if (random.nextBoolean()) resize(syncedSize);
    sync();
  }

  void flipBit(int position, int bit) {
    use(position + 1);
    data[position] ^= (byte) (1 << bit);
  }

  SimFile copy(long newInode) {
    var copy = new SimFile(newInode);
    copy.data = Arrays.copyOf(data, usedBytes);
    copy.usedBytes = usedBytes;
    copy.allocatedBytes = allocatedBytes;
    copy.size = size;
    copy.syncedSize = size;
    copy.writtenWallMillis = writtenWallMillis;
    return copy;
  }

  private void use(int end) {
    if (end > data.length) data = Arrays.copyOf(data, Math.max(end, 2 * data.length));
    usedBytes = Math.max(usedBytes, end);
  }
}
