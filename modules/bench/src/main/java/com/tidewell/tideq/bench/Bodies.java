package com.tidewell.tideq.bench;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes message bodies, and checks them by making them again.
 *
 * <p>A body is a function of the seed and its {@link Label}, which it starts with. The rest is cut
 * from a seeded pool, so making one costs a copy. Bodies are handled as they appear inside a JSON
 * string, with their quotes escaped; sizes are without the escapes. Safe to share between threads.
 */
public final class Bodies {
  public static final int MIN_BYTES = 64;

  /** A random body may be as small as this. Below {@link #MIN_BYTES} its label has no time. */
  public static final int MIN_UNTIMED_BYTES = 16;

  public static final int MAX_BYTES = 1 << 20;

  /** What bodies look like. */
  public enum Kind {
    /** A document of logistics events, which compresses as real ones do. */
    JSON,
    /** The same, with places whose names take two to four bytes a character. */
    UTF8,
    /** Evenly drawn from the 93 printable ASCII characters that need no escape. */
    RANDOM
  }

  /**
   * What a body says about itself.
   *
   * @param dueMicros when the schedule said to send it, from the start of the run
   */
  public record Label(long id, long dueMicros) {}

  private static final int NOISE_BYTES = 16 << 20;
  private static final int FIELD_DIGITS = 12;
  private static final int SIZES = 4096;
  private static final HexFormat HEX = HexFormat.of();
  private static final byte[] OPENING = ascii("{\\\"id\\\":\\\"");
  private static final byte[] EVENTS = ascii("\\\",\\\"events\\\":[");
  private static final byte[] NOTE = ascii("],\\\"note\\\":\\\"");
  private static final byte[] CLOSING = ascii("\\\"}");
  private static final int FRAME_BYTES = "{'id':'','events':[],'note':''}".length();

  private final long seed;
  private final boolean isTimed;
  private final int[] sizes;
  private final int largestBytes;
  private final byte[] noise = new byte[NOISE_BYTES];
  private final @Nullable EventPool events;

  /**
   * Builds the pools, which takes a moment.
   *
   * @param spread the sigma of a log-normal distribution of sizes; 0 makes them all equal
   * @param maxBytes sizes above this are cut to it
   */
  public Bodies(long seed, Kind kind, int meanBytes, double spread, int maxBytes) {
    this.seed = seed;
    isTimed = meanBytes >= MIN_BYTES;
    int minBytes = isTimed ? MIN_BYTES : MIN_UNTIMED_BYTES;
    var random = new SplittableRandom(seed);
    double[] factors =
        IntStream.range(0, SIZES)
            .mapToDouble(_ -> StrictMath.exp(spread * random.nextGaussian()))
            .toArray();
    double scale = meanBytes * (double) SIZES / Arrays.stream(factors).sum();
    sizes =
        Arrays.stream(factors)
            .mapToInt(factor -> Math.clamp(Math.round(factor * scale), minBytes, maxBytes))
            .toArray();
    largestBytes = Arrays.stream(sizes).max().orElseThrow();
    int[] alphabet = IntStream.rangeClosed(' ', '~').filter(c -> c != '"' && c != '\\').toArray();
    for (int i = 0; i < noise.length; i++) {
      noise[i] = (byte) alphabet[random.nextInt(alphabet.length)];
    }
    events = kind == Kind.RANDOM ? null : new EventPool(random, kind == Kind.UTF8);
  }

  /** Enough room for any one body with its escapes. */
  public int maxEscapedBytes() {
    return 2 * largestBytes;
  }

  public void write(ByteBuffer out, Label label) {
    long choice = Seeds.mix(Seeds.mix(seed, isTimed ? label.dueMicros() : 0), label.id());
    int remaining = sizes[(int) (choice % SIZES)] - labelBytes();
    choice /= SIZES;
    if (events == null) {
      writeLabel(out, label);
      writeNoise(out, choice, remaining);
    } else {
      writeLabel(out.put(OPENING), label);
      remaining -= FRAME_BYTES;
      remaining -= events.write(out.put(EVENTS), choice, remaining);
      writeNoise(out.put(NOTE), choice, remaining);
      out.put(CLOSING);
    }
  }

  /** The label of the body that starts at {@code start}, or null if it has none. */
  public @Nullable Label label(byte[] bytes, int start) {
    int at = start + (events == null ? 0 : OPENING.length);
    if (at + labelBytes() > bytes.length) {
      return null;
    }
    long id = readField(bytes, at);
    long dueMicros = isTimed ? readField(bytes, at + FIELD_DIGITS) : 0;
    return id < 0 || dueMicros < 0 ? null : new Label(id, dueMicros);
  }

  private void writeNoise(ByteBuffer out, long choice, int bytes) {
    out.put(noise, (int) (choice % (NOISE_BYTES - MAX_BYTES)), bytes);
  }

  private int labelBytes() {
    return isTimed ? 2 * FIELD_DIGITS : FIELD_DIGITS;
  }

  private void writeLabel(ByteBuffer out, Label label) {
    out.put(ascii(HEX.toHexDigits(label.id(), FIELD_DIGITS)));
    if (isTimed) out.put(ascii(HEX.toHexDigits(label.dueMicros(), FIELD_DIGITS)));
  }

  /** Negative if a character is no hex digit. */
  private static long readField(byte[] bytes, int at) {
    long value = 0;
    for (int i = at; i < at + FIELD_DIGITS; i++) {
      value = (value << 4) | Character.digit(bytes[i], 16);
    }
    return value;
  }

  private static byte[] ascii(String text) {
    return text.getBytes(ISO_8859_1);
  }
}
