package com.tidewell.tideq.gateway.message;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.gateway.settings.Limits;
import com.tidewell.tideq.gateway.wire.Slice;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/** LZ4 for bodies. Done once at the gateway, it spares four hops between nodes and three disks. */
final class Compression {
  /** Below this, too little repeats to pay for the attempt. */
  private static final int MIN_BYTES = 512;

  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();

  private Compression() {}

  /** Appends the body's length and an LZ4 block, but only if that saves an eighth. */
  static boolean shrink(Slice body, Encoder out) {
    int bodyBytes = body.length();
    if (bodyBytes < MIN_BYTES) return false;
    int start = out.size();
    int room = COMPRESSOR.maxCompressedLength(bodyBytes);
    int block = out.number(bodyBytes).extend(room);
    int length =
        COMPRESSOR.compress(body.array(), body.start(), bodyBytes, out.array(), block, room);
    boolean pays = length <= bodyBytes - bodyBytes / 8;
    out.truncate(pays ? block + length : start);
    return pays;
  }

  /** Takes the rest of the input, and replaces what the encoder holds with the body. */
  static void expand(Decoder in, Encoder body) {
    long bodyBytes = in.number();
    if (bodyBytes < 0 || bodyBytes > Limits.MAX_MESSAGE_BYTES)
      throw new MalformedException("a compressed body of " + bodyBytes + " bytes");
    body.clear();
    int start = body.extend((int) bodyBytes);
    int blockBytes = in.remaining();
    try {
      int length =
          DECOMPRESSOR.decompress(
              in.array(), in.take(blockBytes), blockBytes, body.array(), start, body.size());
      if (length != bodyBytes) throw new MalformedException("a compressed body ends early");
    } catch (LZ4Exception e) {
      throw new MalformedException("a compressed body is not LZ4: " + e.getMessage());
    }
  }
}
