package com.tidewell.tideq.gateway.tenancy;

import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.auth.Credentials;
import com.tidewell.tideq.gateway.auth.Crypto;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Seals tenants' secrets with AES-GCM, under a key made from the cluster's secret. Nothing below
 * the gateway sees one in the clear. Safe for any thread.
 */
public final class Vault {
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;

  private final SecretKeySpec key;

  public Vault(Bytes clusterSecret) {
    key = new SecretKeySpec(Crypto.derive(clusterSecret, "tenant secrets"), "AES");
  }

  public TenantKey seal(AccessKey clear, Scope scope, long nowSeconds) {
    byte[] nonce = Credentials.randomBytes(NONCE_BYTES);
    var sealed =
        crypt(Cipher.ENCRYPT_MODE, nonce, clear.id(), clear.account(), Bytes.utf8(clear.secret()));
    var stored = new Encoder(96).raw(Bytes.wrap(nonce)).raw(sealed).toBytes();
    return new TenantKey(clear.id(), stored, clear.account(), scope, nowSeconds, TenantKey.NEVER);
  }

  String open(TenantKey stored) {
    var in = new Decoder(stored.sealedSecret());
    return crypt(
            Cipher.DECRYPT_MODE,
            in.raw(NONCE_BYTES).toArray(),
            stored.id(),
            stored.account(),
            in.rest())
        .asUtf8();
  }

  /**
   * The ID and account are authenticated too, so a sealed secret is of no use under another key.
   */
  private Bytes crypt(int mode, byte[] nonce, String id, long account, Bytes input) {
    try {
      var cipher = Cipher.getInstance("AES/GCM/NoPadding");
      cipher.init(mode, key, new GCMParameterSpec(TAG_BITS, nonce));
      cipher.updateAAD(new Encoder(48).text(id).number(account).toBytes().toArray());
      return Bytes.wrap(cipher.doFinal(input.toArray()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(
          "The key " + id + " was not sealed under this cluster's secret", e);
    }
  }
}
