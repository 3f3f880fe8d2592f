package com.tidewell.tideq.gateway.encryption;

import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** The JDK's cipher, for a machine without OpenSSL 3. It allocates for every text. */
final class JdkGcm implements AesGcm {
  private static final GCMParameterSpec NONCE =
      new GCMParameterSpec(Byte.SIZE * TAG_BYTES, new byte[NONCE_BYTES]);

  private final Cipher cipher;

  JdkGcm() {
    try {
      cipher = Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void encrypt(byte[] key, byte[] array, int header, int text, int length) {
    try {
      cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "AES"), NONCE);
      cipher.updateAAD(array, header, text - header);
      cipher.doFinal(array, text, length, array, text);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public boolean decrypt(
      byte[] key, byte[] array, int header, int text, int length, byte[] out, int at) {
    try {
      cipher.init(Cipher.DECRYPT_MODE, new SecretKeySpec(key, "AES"), NONCE);
      cipher.updateAAD(array, header, text - header);
      cipher.doFinal(array, text, length + TAG_BYTES, out, at);
      return true;
    } catch (AEADBadTagException _) {
      return false;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
