package com.tidewell.tideq.storage.local;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.disk.PageChange;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * A batch for RocksDB. That takes whole arrays or native memory, so rows that lie in a larger array
 * pass through two native buffers. It is used within one call.
 */
final class RocksBatch implements PageChange.Sink, AutoCloseable {
  private static final int FIRST_BUFFER_BYTES = 4096;

  private final WriteBatch steps = new WriteBatch();
  private final Arena arena = Arena.ofConfined();
  private ByteBuffer keyBuffer = arena.allocate(FIRST_BUFFER_BYTES).asByteBuffer();
  private ByteBuffer valueBuffer = arena.allocate(FIRST_BUFFER_BYTES).asByteBuffer();

  WriteBatch steps() {
    return steps;
  }

  void add(PageChange change) throws RocksDBException {
    switch (change) {
      case PageChange.Put(var key, var value) -> write(new Decoder(key), new Decoder(value));
      case PageChange.Delete(var key) -> write(new Decoder(key), null);
      case PageChange.Many(var writeTo) -> writeTo.accept(this);
      case PageChange.DeleteRange(var from, var to) ->
          steps.deleteRange(from.toArray(), to.toArray());
    }
  }

  @Override
  public void write(Decoder key, @Nullable Decoder value) {
    keyBuffer = fill(keyBuffer, key);
    if (value != null) valueBuffer = fill(valueBuffer, value);
    try {
      if (value == null) steps.delete(keyBuffer);
      else steps.put(keyBuffer, valueBuffer);
    } catch (RocksDBException e) {
      // It touches no disk, and has no limit.
      throw Invariant.broken("a batch in memory refused a row: %s", e);
    }
  }

  @Override
  public void close() {
    steps.close();
    arena.close();
  }

  private ByteBuffer fill(ByteBuffer buffer, Decoder source) {
    int length = source.remaining();
    var roomy = length <= buffer.capacity() ? buffer : arena.allocate(2L * length).asByteBuffer();
    return roomy.clear().put(source.array(), source.take(length), length).flip();
  }
}
