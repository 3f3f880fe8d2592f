package com.tidewell.tideq.gateway.encryption;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Payloads;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.gateway.auth.Credentials;
import com.tidewell.tideq.gateway.auth.Hmac;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Turns a payload into an encrypted one, and back. An instance belongs to one loop.
 *
 * <pre>
 * | 4 | growth 4 | salt 16 | master key's ID 4 | account | the plain payload, encrypted | tag 16 |
 *
 * tenant's key  = HMAC(master key, account)
 * salt          = HMAC(tenant's key, 0, this run, a counter, the payload's checksum and head)
 * message's key = HMAC(tenant's key, 1, salt)
 * </pre>
 *
 * <p>Invariant: a message's key encrypts one text. A restart draws a new run. A machine that is
 * restored with its memory repeats the run and the counter, but then the head, which holds the body
 * or its digest, and all the rest of the message, differs unless the text is the same.
 */
public final class PayloadCipher {
  private static final int SALT_BYTES = 16;
  private static final int GROWTH = 1;
  private static final int SALT = GROWTH + Integer.BYTES;
  private static final int FOR_SALT = 0;
  private static final int FOR_KEY = 1;

  /** The most that encryption adds to a payload. */
  public static final int OVERHEAD_BYTES =
      SALT + SALT_BYTES + Integer.BYTES + 10 + AesGcm.TAG_BYTES;

  private final Keyring keyring;
  private final AesGcm aes;
  private final byte[] run;
  private final Hmac mac = new Hmac(new byte[AesGcm.KEY_BYTES]);
  private final Encoder fields = new Encoder(64);
  private final CRC32C checksum = new CRC32C();
  private final Decoder view = new Decoder();
  private long count;

  /** Whose key the HMAC has. All messages of a batch need the same. */
  private @Nullable MasterKey keyedUnder;

  private long keyedFor;

  public PayloadCipher(Keyring keyring) {
    this(keyring, AesGcm.fastest(), Credentials.randomBytes(SALT_BYTES));
  }

  PayloadCipher(Keyring keyring, AesGcm aes, byte[] run) {
    this.keyring = keyring;
    this.aes = aes;
    this.run = run;
  }

  public static boolean isEncrypted(Decoder payload) {
    return payload.remaining() > 0 && payload.array()[payload.position()] == Payloads.ENCRYPTED;
  }

  /** Writes the header. The caller adds a plain payload, and then calls {@link #finish}. */
  public void begin(Encoder out, MasterKey master, long account) {
    var _ = out.u8(Payloads.ENCRYPTED).extend(Integer.BYTES + SALT_BYTES);
    out.fixed32(master.id()).number(account);
    takeTenantsKey(master, account);
  }

  /** Encrypts in place all that lies from {@code text} on. Its head ends at {@code body}. */
  public void finish(Encoder out, int header, int text, int body) {
    int length = out.size() - text;
    var _ = out.extend(AesGcm.TAG_BYTES);
    byte[] array = out.array();
    out.patch32(header + GROWTH, Payloads.expandedBytes(view.borrow(array, text, length)) - length);
    view.forget();

    checksum.reset();
    checksum.update(array, text, length);
    fields.clear();
    fields.u8(FOR_SALT).raw(run, 0, run.length).fixed64(count++).fixed32((int) checksum.getValue());
    byte[] salt = mac.sign(fields.array(), 0, fields.size(), array, text, body - text);
    System.arraycopy(salt, 0, array, header + SALT, SALT_BYTES);
    aes.encrypt(messagesKey(array, header), array, header, text, length);
  }

  /**
   * Takes the rest of the input, and replaces what the encoder holds with the plain payload.
   *
   * @return the account that it was encrypted for
   * @throws SqsException if its key is missing, or if it has been changed
   */
  @CanIgnoreReturnValue
  public long decrypt(Decoder in, Encoder plain) {
    return decrypt(in, plain, keyring.held());
  }

  /** The same, with the keys that the node held at some moment. */
  public long decrypt(Decoder in, Encoder plain, Keyring.Held keys) {
    int header = in.position();
    try {
      in.skip(Payloads.KEY_ID_AT);
      int id = in.fixed32();
      var master = keys.withId(id);
      if (master == null) throw missing(id);
      long account = in.number();
      takeTenantsKey(master, account);
      int length = in.remaining() - AesGcm.TAG_BYTES;
      if (length <= 0) throw changed();
      int text = in.take(in.remaining());
      plain.clear();
      int at = plain.extend(length);
      byte[] array = in.array();
      if (!aes.decrypt(messagesKey(array, header), array, header, text, length, plain.array(), at))
        throw changed();
      return account;
    } catch (MalformedException _) {
      throw changed();
    }
  }

  private void takeTenantsKey(MasterKey master, long account) {
    if (master.equals(keyedUnder) && account == keyedFor) return;
    keyedUnder = master;
    keyedFor = account;
    mac.setKey(master.root());
    fields.clear();
    fields.fixed64(account);
    mac.setKey(mac.sign(fields.array(), 0, fields.size()));
  }

  private byte[] messagesKey(byte[] array, int header) {
    fields.clear();
    fields.u8(FOR_KEY).raw(array, header + SALT, SALT_BYTES);
    return mac.sign(fields.array(), 0, fields.size());
  }

  private static SqsException missing(int id) {
    return SqsError.KMS_NOT_FOUND.because(
        "A message needs the master key %s, which this node lacks. The message stays in its queue."
            .formatted(MasterKey.show(id)));
  }

  public static SqsException changed() {
    return SqsError.KMS_INVALID_STATE.because(
        "A message has been changed since it was encrypted, and is not served.");
  }
}
