package com.tidewell.tideq.gateway.message;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.gateway.settings.Limits;
import com.tidewell.tideq.gateway.wire.Slice;
import java.lang.ref.Cleaner;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * LZ4 for bodies. Done once at the gateway, it spares four hops between nodes and three disks. An
 * instance belongs to one loop.
 */
public final class Compression {
  /** Below this, too little repeats to pay for the attempt. */
  private static final int MIN_BYTES = 512;

  /** A quarter less time than 1, for 1% more bytes. Each further step gains little. */
  private static final int ACCELERATION = 3;

  private static final LZ4Factory FACTORY = LZ4Factory.fastestInstance();
  private static final LZ4SafeDecompressor DECOMPRESSOR = FACTORY.safeDecompressor();
  private static final Cleaner CLEANER = Cleaner.create();

  private final LZ4Compressor compressor;

  public Compression() {
    LZ4Compressor chosen;
    try {
      var accelerated = FACTORY.fastResetCompressor(ACCELERATION);
      CLEANER.register(this, accelerated::close);
      chosen = accelerated;
    } catch (UnsupportedOperationException _) {
      // The library has no native code for this platform.
      chosen = FACTORY.fastCompressor();
    }
    compressor = chosen;
  }

  /** Appends the text's length and an LZ4 block, but only if that saves an eighth of the body. */
  boolean shrink(Slice text, int bodyBytes, Encoder out) {
    if (bodyBytes < MIN_BYTES) return false;
    int start = out.size();
    int room = compressor.maxCompressedLength(text.length());
    int block = out.number(text.length()).extend(room);
    int length =
        compressor.compress(text.array(), text.start(), text.length(), out.array(), block, room);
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
