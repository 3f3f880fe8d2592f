package com.tidewell.tideq.gateway.encryption;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.tidewell.tideq.api.Payloads;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.message.Compression;
import com.tidewell.tideq.gateway.message.Payload;
import com.tidewell.tideq.gateway.wire.Slice;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PayloadCipherTest {
  private static final String STORED =
      "0400000000400348a973c0d0a0772a3238d7af15ac2bd4fc5fe5a19afb9d0390ac11ebbad80a8f1be77c921caf452d4a1e90e0a40bd4ea70";
  private static final String STORED_IN_FORMAT_8 =
      "0400000000bdd2d2fad2ffb9f464c012b9137381eb2bd4fc5fe5a19afb9d03c2bca8e0fdb43dbb5567741bd5583921a07125d6b80ff54bb56ab7522546c99b5e23fdd00e3e3499145f969c34";

  private final Keyring keyring = new Keyring(Bytes.utf8("a secret for tests"));

  @Test
  void whatThisReleaseStoresStaysReadable() {
    assertThat(HexFormat.of().formatHex(encrypt(cipher(new JdkGcm()), payload("a body")).toArray()))
        .isEqualTo(STORED);
    assertThat(decrypt(Bytes.wrap(HexFormat.of().parseHex(STORED))))
        .isEqualTo(payload("a body").toBytes());
  }

  @Test
  void whatFormat8StoredStaysReadable() {
    var read = new Payload(new Compression());
    read.read(
        new Decoder(decrypt(Bytes.wrap(HexFormat.of().parseHex(STORED_IN_FORMAT_8)))),
        new Encoder(0));

    assertThat(read.body.toBytes()).isEqualTo(Slice.utf8("a body").toBytes());
    assertThat(read.bodyMd5.toBytes()).isEqualTo(Bytes.wrap(new byte[16]));
  }

  @Test
  void aLeanPayloadKeepsItsSenderUnlessThatIsTheOwner() {
    var payload = payload("a body");
    payload.sentWallMillis = 1L << 40;
    payload.sender = 111122223333L;
    var own = encrypt(cipher(new JdkGcm()), payload);
    payload.sender = 444455556666L;
    var foreign = encrypt(cipher(new JdkGcm()), payload);

    assertThat(own.length()).isEqualTo("a body".length() + 54);
    payload.read(new Decoder(decrypt(own)), new Encoder(0));
    assertThat(payload.isFromOwner).isTrue();
    payload.read(new Decoder(decrypt(foreign)), new Encoder(0));
    assertThat(payload.isFromOwner).isFalse();
    assertThat(payload.sender).isEqualTo(444455556666L);
  }

  @Test
  void aShortBodyTakesItsDigestsPlaceInTheSalt() {
    // These differ by a multiple of the checksum's polynomial.
    var bodies = List.of(new byte[5], HexFormat.of().parseHex("f176ec0501"));

    assertThat(bodies)
        .map(body -> {
          var payload = payload("");
          payload.body.set(body, 0, body.length);
          return salt(encrypt(cipher(new JdkGcm()), payload));
        })
        .doesNotHaveDuplicates();
  }

  @Test
  void bothLibrariesGiveTheSameBytes() {
    assumeTrue(OpenSslGcm.isAvailable());
    var random = new SplittableRandom(1);
    for (int length : List.of(1, 8100, 8192, 16_384, 1 << 20)) {
      var noise = new byte[length];
      random.nextBytes(noise);
      var payload = payload("");
      payload.body.set(noise, 0, length);

      var stored = encrypt(cipher(new OpenSslGcm()), payload);

      assertThat(stored).isEqualTo(encrypt(cipher(new JdkGcm()), payload));
      assertThat(decrypt(stored)).isEqualTo(payload.toBytes());
    }
  }

  @Test
  void aChangeOfAnyBitAndAnyCutAreRefused() {
    var stored = encrypt(cipher(new JdkGcm()), payload("a body"));
    for (var aes : List.of(new JdkGcm(), AesGcm.fastest())) {
      var cipher = cipher(aes);
      for (int bit = 0; bit < Byte.SIZE * stored.length(); bit++) {
        byte[] changed = stored.toArray();
        changed[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
        for (var bad : List.of(Bytes.wrap(changed), stored.slice(0, bit / Byte.SIZE)))
          assertThatThrownBy(() -> cipher.decrypt(new Decoder(bad), new Encoder(0)))
              .isInstanceOf(SqsException.class);
      }
      cipher.decrypt(new Decoder(stored), new Encoder(0));
    }
  }

  @Test
  void aMachineThatIsRestoredWithItsMemoryUsesAnotherKeyForAnotherMessage() {
    var before = encrypt(cipher(new JdkGcm()), payload("one order"));
    var after = encrypt(cipher(new JdkGcm()), payload("two order"));

    assertThat(salt(after)).isNotEqualTo(salt(before));
  }

  @Test
  void equalMessagesGetOtherKeysInOneRunAndInTwo() {
    var cipher = new PayloadCipher(keyring);
    var payload = payload("an order");

    assertThat(List.of(cipher, cipher, new PayloadCipher(keyring)))
        .map(each -> salt(encrypt(each, payload)))
        .doesNotHaveDuplicates();
  }

  @Test
  void noTenantGetsTheKeyOfTheMessageBefore() {
    keyring.hold(List.of(new MasterKey(MasterKey.DEFAULT_ALIAS, Bytes.utf8("k".repeat(32)))));
    var cipher = new PayloadCipher(keyring);
    var payload = payload("an order");

    for (int turn : List.of(0, 0, 1, 3, 3, 2, 0)) {
      var out = new Encoder(0);
      payload.encrypt(out, cipher, keyring.keys().get(turn / 2), 1 + turn % 2);

      assertThat(decrypt(out.toBytes())).isEqualTo(payload.toBytes());
    }
  }

  @Test
  void itIsCompressedFirstAndAShardCanTellHowLargeItBecomes() {
    var payload = payload("picked up, ".repeat(1000));

    var stored = encrypt(cipher(new JdkGcm()), payload);

    assertThat(stored.length()).isLessThan(300);
    assertThat(Payloads.allowanceFor(stored) - Payloads.allowanceFor(payload.toBytes()))
        .isBetween(0, PayloadCipher.OVERHEAD_BYTES);
  }

  /** Each is in the same state, like a machine and its restored copy. */
  private PayloadCipher cipher(AesGcm aes) {
    return new PayloadCipher(keyring, aes, new byte[16]);
  }

  private Bytes encrypt(PayloadCipher cipher, Payload payload) {
    var out = new Encoder(0);
    payload.encrypt(out, cipher, keyring.keys().getFirst(), 111122223333L);
    return out.toBytes();
  }

  private Bytes decrypt(Bytes stored) {
    var plain = new Encoder(0);
    new PayloadCipher(keyring).decrypt(new Decoder(stored), plain);
    return plain.toBytes();
  }

  private static Bytes salt(Bytes stored) {
    return stored.slice(5, 16);
  }

  /** All have one digest, so only the checksum tells their bodies apart. */
  private static Payload payload(String body) {
    var payload = new Payload(new Compression());
    payload.bodyMd5.set(new byte[16]);
    var text = Slice.utf8(body);
    payload.body.set(text.array(), text.start(), text.length());
    return payload;
  }
}
