package com.tidewell.tideq.transport;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One thread's answers to clients. They leave back to back, when the buffer is full or the turn
 * ends: the kernel's code is then warm, and a client that waits for several is woken once.
 */
final class ClientWrites {
  private static final int BUFFER_BYTES = 128 << 10;

  private final ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private final long address = MemorySegment.ofBuffer(buffer).address();
  private final List<ClientSocket> sockets = new ArrayList<>();

  /** How many of the sockets have been written to. */
  private int sent;

  /** The buffer up to here holds bytes that a socket had no room for. */
  private int keptBytes;

  private int usedBytes;

  /** Never read. See {@link com.tidewell.tideq.base.Prefetchable}. */
  long prefetched;

  long address() {
    return address;
  }

  boolean isEmpty() {
    return sockets.isEmpty();
  }

  /**
   * Gives the place for that many bytes, or null if there is none. It may write, but calls no
   * listener.
   */
  @Nullable ByteBuffer room(int bytes) {
    if (bytes > BUFFER_BYTES - usedBytes) send();
    return bytes > BUFFER_BYTES - usedBytes ? null : buffer.clear().position(usedBytes);
  }

  /** Takes what has been put into the {@link #room}. */
  void add(ClientSocket socket) {
    usedBytes = buffer.position();
    sockets.add(socket);
  }

  ByteBuffer bytes(int start, int end) {
    return buffer.slice(start, end - start);
  }

  /** A listener may answer a further request meanwhile, and that leaves too. */
  void flush() {
    for (int i = 0; i < sockets.size(); i++) {
      if (i == sent) send();
      sockets.get(i).endWrite();
    }
    sockets.clear();
    sent = 0;
    keptBytes = 0;
    usedBytes = 0;
  }

  private void send() {
    for (int i = sent; i < sockets.size(); i++) prefetched += sockets.get(i).prefetch();
    for (; sent < sockets.size(); sent++) {
      if (!sockets.get(sent).send()) keptBytes = usedBytes;
    }
    usedBytes = keptBytes;
  }
}
