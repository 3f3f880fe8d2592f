package com.tidewell.tideq.gateway.message;

import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.gateway.auth.Crypto;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import javax.crypto.Cipher;
import org.jspecify.annotations.Nullable;

/**
 * A message's ID is its subject and serial number, enciphered and written like a UUID. So no ID is
 * stored or indexed, a duplicate gets its original's, and IDs reveal nothing about traffic.
 */
public final class MessageIds {
  private static final Pattern FORM =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  /** Where a message is stored. */
  public record Place(long subject, long serial) {}

  private final UnaryOperator<byte[]> encipher;
  private final UnaryOperator<byte[]> decipher;

  public MessageIds(Bytes clusterSecret) {
    byte[] key = Crypto.derive(clusterSecret, "message IDs");
    encipher = Crypto.permutation(key, Cipher.ENCRYPT_MODE);
    decipher = Crypto.permutation(key, Cipher.DECRYPT_MODE);
  }

  public String of(long subject, long serial) {
    var id = permute(encipher, subject, serial);
    return new UUID(id.getLong(), id.getLong()).toString();
  }

  /** A dead letter keeps the ID of the place where it was first sent. */
  public String of(Part part, long serial, Message.@Nullable Origin origin) {
    return origin == null
        ? of(part.subject(), serial)
        : of(origin.idSubject(), origin.idSequence());
  }

  /** Any UUID gives some place, so the caller must check the subject. Other text gives null. */
  public @Nullable Place locate(String id) {
    if (!FORM.matcher(id).matches()) return null;
    var uuid = UUID.fromString(id);
    var place = permute(decipher, uuid.getMostSignificantBits(), uuid.getLeastSignificantBits());
    return new Place(place.getLong(), place.getLong());
  }

  private static ByteBuffer permute(UnaryOperator<byte[]> permutation, long first, long second) {
    return ByteBuffer.wrap(
        permutation.apply(ByteBuffer.allocate(16).putLong(first).putLong(second).array()));
  }
}
