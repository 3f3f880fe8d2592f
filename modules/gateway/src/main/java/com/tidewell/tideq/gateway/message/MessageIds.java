package com.tidewell.tideq.gateway.message;

import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.auth.Crypto;
import com.tidewell.tideq.gateway.http.Hex;
import com.tidewell.tideq.gateway.wire.Digits;
import com.tidewell.tideq.gateway.wire.Output;
import java.security.GeneralSecurityException;
import java.util.UUID;
import java.util.regex.Pattern;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * A message's ID is its subject and serial number, enciphered and written like a UUID. So no ID is
 * stored or indexed, a duplicate gets its original's, and IDs reveal nothing about traffic.
 */
public final class MessageIds {
  private static final int BLOCK_BYTES = 16;
  private static final Pattern FORM =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  /** Where a message is stored. */
  public record Place(long subject, long serial) {}

  private final Cipher encipher;
  private final Cipher decipher;
  private final Encoder input = new Encoder(BLOCK_BYTES);
  private final byte[] output = new byte[BLOCK_BYTES];
  private final Decoder result = new Decoder();

  public MessageIds(Bytes clusterSecret) {
    byte[] key = Crypto.derive(clusterSecret, "message IDs");
    encipher = aes(key, Cipher.ENCRYPT_MODE);
    decipher = aes(key, Cipher.DECRYPT_MODE);
  }

  /** A dead letter keeps the ID of the place where it was first sent. */
  public void write(
      Output out, String name, long subject, long serial, Message.@Nullable Origin origin) {
    var text = out.beginText(name);
    if (origin == null) write(text, subject, serial);
    else write(text, origin.idSubject(), origin.idSequence());
    out.endText(name);
  }

  /** What a publish is answered with, and its notifications show. */
  public void writeIdentity(Output out, long subject, long serial, boolean fifo) {
    write(out, "MessageId", subject, serial, null);
    if (fifo) writeSequenceNumber(out, "SequenceNumber", serial);
  }

  /**
   * Rises within a group, since a FIFO queue has one part. Padded so that it also sorts as text.
   */
  public static void writeSequenceNumber(Output out, String member, long serial) {
    Digits.decimal(out.beginText(member), 1_000_000_000_000_000_000L + serial);
    out.endText(member);
  }

  /** Any UUID gives some place, so the caller must check the subject. Other text gives null. */
  public @Nullable Place locate(String id) {
    if (!FORM.matcher(id).matches()) return null;
    var uuid = UUID.fromString(id);
    var place = permute(decipher, uuid.getMostSignificantBits(), uuid.getLeastSignificantBits());
    return new Place(place.fixed64(), place.fixed64());
  }

  void write(Encoder out, long subject, long serial) {
    var id = permute(encipher, subject, serial);
    Hex.writeUuid(out, id.fixed64(), id.fixed64());
  }

  private Decoder permute(Cipher cipher, long first, long second) {
    input.clear();
    input.fixed64(first).fixed64(second);
    try {
      return result.borrow(output, 0, cipher.doFinal(input.array(), 0, BLOCK_BYTES, output, 0));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** AES on single blocks is a keyed permutation of 16 bytes. */
  @SuppressWarnings("InsecureCryptoUsage") // ECB leaks patterns between blocks; there is only one.
  private static Cipher aes(byte[] key, int mode) {
    try {
      var cipher = Cipher.getInstance("AES/ECB/NoPadding");
      cipher.init(mode, new SecretKeySpec(key, "AES"));
      return cipher;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
