package com.tidewell.tideq.gateway.encryption;

/**
 * AES-256-GCM for keys that each encrypt one text, so the nonce is always zero. The bytes from
 * {@code header} to {@code text} are authenticated and stay clear. An instance belongs to one loop.
 */
interface AesGcm {
  int KEY_BYTES = 32;
  int NONCE_BYTES = 12;
  int TAG_BYTES = 16;

  /** Both give the same bytes. OpenSSL's allocates nothing: journal/encryption-at-rest.md. */
  static AesGcm fastest() {
    return OpenSslGcm.isAvailable() ? new OpenSslGcm() : new JdkGcm();
  }

  /** Encrypts the text in place, and writes the tag behind it. */
  void encrypt(byte[] key, byte[] array, int header, int text, int length);

  /** Returns false unless the tag behind the text is right. The output is then of no use. */
  boolean decrypt(byte[] key, byte[] array, int header, int text, int length, byte[] out, int at);
}
