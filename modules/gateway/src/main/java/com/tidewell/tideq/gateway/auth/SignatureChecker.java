package com.tidewell.tideq.gateway.auth;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.http.Hex;
import com.tidewell.tideq.gateway.http.Words;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.util.Arrays;

/** Checks Signature Version 4. It belongs to one loop. */
public final class SignatureChecker {
  static final String ALGORITHM = "AWS4-HMAC-SHA256";
  private static final Bytes FIRST_LINE = Bytes.utf8(ALGORITHM + "\n");

  private final Digest sha256 = Digest.sha256();
  private final Hmac hmac = new Hmac(new byte[Digest.SHA256_BYTES]);
  private final Encoder text = new Encoder(1_024);

  /** Nearly all secrets have the same. They share one array, which so stays in the cache. */
  private byte[] lastScope = {};

  /** Throws unless the holder of this secret signed the request that has this body. */
  public void verify(Signature signature, byte[] body, int bodyLength, Secret secret) {
    var head = signature.head;
    var keyed = secret.keyedFor(signature);
    if (keyed != null) {
      keyed.setKeyOf(hmac);
      check(signature, body, bodyLength, hmac);
      return;
    }
    byte[] key = secret.derive(head.text(signature.scopeStart(), signature.scopeEnd));
    check(signature, body, bodyLength, new Hmac(key));
    // Only now, so that a stranger cannot push the tenant's key out.
    if (!head.is(signature.scopeStart(), signature.scopeEnd, lastScope))
      lastScope = Arrays.copyOfRange(head.array(), signature.scopeStart(), signature.scopeEnd);
    secret.keep(lastScope, key);
  }

  /** A signer should normalise the path first, but some sign it as they send it. */
  private void check(Signature signature, byte[] body, int bodyLength, Hmac keyed) {
    writeStringToSign(signature, body, bodyLength, false);
    if (matches(signature, keyed)) return;
    if (signature.head.hasNormalPath()) throw mismatch();
    writeStringToSign(signature, body, bodyLength, true);
    if (!matches(signature, keyed)) throw mismatch();
  }

  private void writeStringToSign(
      Signature signature, byte[] body, int bodyLength, boolean normalises) {
    var head = signature.head;
    text.clear();
    CanonicalRequest.write(text, signature, normalises);
    Hex.write(text, sha256.finish(body, 0, bodyLength));
    byte[] requestHash = sha256.finish(text.array(), 0, text.size());
    text.clear();
    text.raw(FIRST_LINE);
    text.raw(head.array(), signature.timestampStart, Signature.TIMESTAMP_LENGTH).u8('\n');
    CanonicalRequest.line(text, head, signature.scopeStart(), signature.scopeEnd);
    Hex.write(text, requestHash);
  }

  /** Takes the same time wherever the two differ. */
  private boolean matches(Signature signature, Hmac keyed) {
    byte[] expected = keyed.sign(text.array(), 0, text.size());
    text.clear();
    Hex.write(text, expected);
    if (signature.hexEnd - signature.hexStart != text.size()) return false;
    long difference = 0;
    for (int i = 0; i < text.size(); i += Long.BYTES) {
      difference |=
          Words.get(text.array(), i) ^ Words.get(signature.head.array(), signature.hexStart + i);
    }
    return difference == 0;
  }

  private static SqsException mismatch() {
    return SqsError.WRONG_SIGNATURE.because(
        "The signature does not match the request. Check the secret key.");
  }

  static SqsException incomplete(String reason) {
    return SqsError.INCOMPLETE_SIGNATURE.because(reason);
  }
}
