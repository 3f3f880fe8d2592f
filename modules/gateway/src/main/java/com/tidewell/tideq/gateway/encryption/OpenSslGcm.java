package com.tidewell.tideq.gateway.encryption;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Throwables;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The machine's OpenSSL 3. A text passes through a small native buffer, and pointers are longs,
 * since a segment over an array would be an allocation.
 */
@SuppressWarnings("restricted")
final class OpenSslGcm implements AesGcm {
  private static final @Nullable SymbolLookup LIBRARY = load();

  private static final int GET_TAG = 0x10;
  private static final int SET_TAG = 0x11;

  // The buffer's layout.
  private static final int KEY = 0;
  private static final int NONCE = 32;
  private static final int COUNT = 48;
  private static final int CHUNK = 64;
  private static final int CHUNK_BYTES = 8 << 10;

  /** Bound at their first use, so only if there is a library. */
  private static final class Evp {
    static final MethodHandle AES_256_GCM = bind("EVP_aes_256_gcm", JAVA_LONG);
    static final MethodHandle NEW = bind("EVP_CIPHER_CTX_new", JAVA_LONG);
    static final MethodHandle FREE = bind("EVP_CIPHER_CTX_free", null, JAVA_LONG);
    static final MethodHandle INIT =
        bind(
            "EVP_CipherInit_ex",
            JAVA_INT,
            JAVA_LONG,
            JAVA_LONG,
            JAVA_LONG,
            JAVA_LONG,
            JAVA_LONG,
            JAVA_INT);
    static final MethodHandle UPDATE =
        bind("EVP_CipherUpdate", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT);
    static final MethodHandle FINAL =
        bind("EVP_CipherFinal_ex", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG);
    static final MethodHandle CONTROL =
        bind("EVP_CIPHER_CTX_ctrl", JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_LONG);
    static final Cleaner CLEANER = Cleaner.create();

    private static MethodHandle bind(
        String name, @Nullable MemoryLayout result, MemoryLayout... arguments) {
      return Linker.nativeLinker()
          .downcallHandle(
              Objects.requireNonNull(LIBRARY).findOrThrow(name),
              result == null
                  ? FunctionDescriptor.ofVoid(arguments)
                  : FunctionDescriptor.of(result, arguments));
    }
  }

  private final MemorySegment buffer = Arena.ofAuto().allocate(CHUNK + CHUNK_BYTES, CHUNK);
  private final long base = buffer.address();
  private final long context;

  OpenSslGcm() {
    try {
      long made = (long) Evp.NEW.invokeExact();
      check(made == 0 ? 0 : 1);
      context = made;
      Evp.CLEANER.register(this, () -> free(made));
      long cipher = (long) Evp.AES_256_GCM.invokeExact();
      check((int) Evp.INIT.invokeExact(context, cipher, 0L, 0L, 0L, 1));
    } catch (Throwable e) {
      throw failed(e);
    }
  }

  static boolean isAvailable() {
    return LIBRARY != null;
  }

  @Override
  public void encrypt(byte[] key, byte[] array, int header, int text, int length) {
    try {
      begin(key, 1, array, header, text);
      transform(array, text, length, array, text);
      check((int) Evp.FINAL.invokeExact(context, base + CHUNK, base + COUNT));
      check((int) Evp.CONTROL.invokeExact(context, GET_TAG, TAG_BYTES, base + CHUNK));
      MemorySegment.copy(buffer, JAVA_BYTE, CHUNK, array, text + length, TAG_BYTES);
    } catch (Throwable e) {
      throw failed(e);
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  @Override
  public boolean decrypt(
      byte[] key, byte[] array, int header, int text, int length, byte[] out, int at) {
    try {
      begin(key, 0, array, header, text);
      transform(array, text, length, out, at);
      MemorySegment.copy(array, text + length, buffer, JAVA_BYTE, CHUNK, TAG_BYTES);
      check((int) Evp.CONTROL.invokeExact(context, SET_TAG, TAG_BYTES, base + CHUNK));
      return (int) Evp.FINAL.invokeExact(context, base + CHUNK, base + COUNT) == 1;
    } catch (Throwable e) {
      throw failed(e);
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  private void begin(byte[] key, int encrypts, byte[] array, int header, int text)
      throws Throwable {
    MemorySegment.copy(key, 0, buffer, JAVA_BYTE, KEY, KEY_BYTES);
    check((int) Evp.INIT.invokeExact(context, 0L, 0L, base + KEY, base + NONCE, encrypts));
    MemorySegment.copy(array, header, buffer, JAVA_BYTE, CHUNK, text - header);
    check((int) Evp.UPDATE.invokeExact(context, 0L, base + COUNT, base + CHUNK, text - header));
  }

  private void transform(byte[] in, int from, int length, byte[] out, int to) throws Throwable {
    for (int done = 0; done < length; done += CHUNK_BYTES) {
      int count = Math.min(CHUNK_BYTES, length - done);
      MemorySegment.copy(in, from + done, buffer, JAVA_BYTE, CHUNK, count);
      check((int) Evp.UPDATE.invokeExact(context, base + CHUNK, base + COUNT, base + CHUNK, count));
      MemorySegment.copy(buffer, JAVA_BYTE, CHUNK, out, to + done, count);
    }
  }

  private static void free(long context) {
    try {
      Evp.FREE.invokeExact(context);
    } catch (Throwable e) {
      throw failed(e);
    }
  }

  private static void check(int result) {
    if (result != 1) throw new IllegalStateException("OpenSSL has refused a step of AES-GCM");
  }

  private static RuntimeException failed(Throwable cause) {
    Throwables.throwIfUnchecked(cause);
    return new IllegalStateException(cause);
  }

  private static @Nullable SymbolLookup load() {
    try {
      return SymbolLookup.libraryLookup("libcrypto.so.3", Arena.global());
    } catch (IllegalArgumentException _) {
      return null;
    }
  }
}
