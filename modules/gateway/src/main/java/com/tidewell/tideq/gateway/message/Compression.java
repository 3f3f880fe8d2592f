package com.tidewell.tideq.gateway.message;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.gateway.settings.Limits;
import com.tidewell.tideq.gateway.wire.Scratch;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.jspecify.annotations.Nullable;

/**
 * LZ4 for bodies. Done once at the gateway, it spares four hops between nodes and three disks. A
 * result lasts only until its thread asks for another.
 */
final class Compression {
  /** Below this, too little repeats to pay for the attempt. */
  private static final int MIN_BYTES = 512;

  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();

  private static final Scratch RESULT = new Scratch();

  private Compression() {}

  /** An LZ4 block, or null unless that saves an eighth. */
  static @Nullable Bytes shrink(Bytes body) {
    if (body.length() < MIN_BYTES) return null;
    var block = RESULT.atLeast(COMPRESSOR.maxCompressedLength(body.length()));
    int length =
        COMPRESSOR.compress(body.array(), body.offset(), body.length(), block, 0, block.length);
    return length <= body.length() - body.length() / 8 ? Bytes.wrap(block, 0, length) : null;
  }

  static Bytes expand(Bytes block, long bodyBytes) {
    if (bodyBytes < 0 || bodyBytes > Limits.MAX_MESSAGE_BYTES)
      throw new MalformedException("a compressed body of " + bodyBytes + " bytes");
    var body = RESULT.atLeast((int) bodyBytes);
    try {
      int length =
          DECOMPRESSOR.decompress(
              block.array(), block.offset(), block.length(), body, 0, (int) bodyBytes);
      if (length != bodyBytes) throw new MalformedException("a compressed body ends early");
      return Bytes.wrap(body, 0, length);
    } catch (LZ4Exception e) {
      throw new MalformedException("a compressed body is not LZ4: " + e.getMessage());
    }
  }
}
