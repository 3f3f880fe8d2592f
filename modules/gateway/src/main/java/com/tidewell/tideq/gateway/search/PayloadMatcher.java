package com.tidewell.tideq.gateway.search;

import com.google.common.base.Suppliers;
import com.tidewell.tideq.api.Matcher;
import com.tidewell.tideq.api.Payloads;
import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.gateway.encryption.Keyring;
import com.tidewell.tideq.gateway.encryption.PayloadCipher;
import com.tidewell.tideq.gateway.message.Attributes;
import com.tidewell.tideq.gateway.message.Compression;
import com.tidewell.tideq.gateway.message.MessageIds;
import com.tidewell.tideq.gateway.message.MessageIds.Place;
import com.tidewell.tideq.gateway.message.Payload;
import com.tidewell.tideq.gateway.topic.Notification;
import com.tidewell.tideq.gateway.topic.Readers;
import com.tidewell.tideq.gateway.wire.JsonUnescaper;
import com.tidewell.tideq.gateway.wire.Slice;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tests stored payloads against {@link Criteria}. It takes no memory between searches. */
public record PayloadMatcher(Keyring keyring, Bytes clusterSecret, LongPredicate mayHaveLeftOrphans)
    implements Matcher {
  @Override
  public Function<Bytes, Result> compile(Bytes criteria) {
    return new Test(Criteria.decode(new Decoder(criteria)), new PayloadCipher(keyring));
  }

  private final class Test implements Function<Bytes, Result> {
    /** Reading leaves it untouched, so all loops can share it. */
    private static final Compression UNUSED = new Compression();

    private static final int MOST_KEPT_BYTES = 16 << 10;

    private final Map<String, String> wanted;
    private final @Nullable Needle needle;
    private final OptionalLong owner;
    private final PayloadCipher cipher;
    private final JsonUnescaper unescaper = new JsonUnescaper();
    private final Supplier<Notification> notification =
        Suppliers.memoize(() -> new Notification(new ArrayPool(MOST_KEPT_BYTES)));
    private final Supplier<MessageIds> ids = Suppliers.memoize(() -> new MessageIds(clusterSecret));
    private Encoder decrypted = new Encoder(0);
    private Encoder expanded = new Encoder(0);

    Test(Criteria criteria, PayloadCipher cipher) {
      this.cipher = cipher;
      owner = criteria.owner();
      wanted = criteria.attributes();
      needle = criteria.text().isEmpty() ? null : new Needle(criteria.text());
    }

    @Override
    public Result apply(Bytes stored) {
      try {
        var in = new Decoder(stored);
        Place published = null;
        if (in.remaining() > 0 && in.array()[in.position()] == Payloads.NOTIFICATION) {
          in.skip(1);
          published = new Place(in.fixed64(), in.fixed64());
        }
        return matches(open(in), published) ? Result.MATCH : Result.NO_MATCH;
      } catch (SqsException | MalformedException _) {
        return Result.UNREADABLE;
      } finally {
        if (decrypted.array().length > MOST_KEPT_BYTES) decrypted = new Encoder(0);
        if (expanded.array().length > MOST_KEPT_BYTES) expanded = new Encoder(0);
      }
    }

    private Payload open(Decoder stored) {
      long account = owner.orElse(0);
      if (PayloadCipher.isEncrypted(stored)) {
        account = cipher.decrypt(stored, decrypted);
        stored.borrow(decrypted);
      }
      var payload = new Payload(UNUSED);
      payload.read(stored, expanded);
      if (account != owner.orElse(account)
          && !Readers.mayInclude(
              owner.getAsLong(),
              account,
              new Attributes().open(payload.attributes),
              mayHaveLeftOrphans)) throw PayloadCipher.changed();
      return payload;
    }

    /** A topic's message is tested as it was published, and a notification also as it is shown. */
    private boolean matches(Payload payload, @Nullable Place notified) {
      int met = 0;
      boolean hasText = hasText(payload.groupId);
      for (var each = new Attributes().open(payload.attributes); each.next(); ) {
        if (notified != null
            ? each.name().is(Readers.ATTRIBUTE)
            : Notification.isReserved(each.name())) continue;
        var value = each.shownValue();
        String whole = wanted.get(each.name().toString());
        if (whole != null && value.is(Slice.utf8(whole))) met++;
        hasText = hasText || hasText(value);
      }
      if (met != wanted.size()) return false;
      return hasText || hasText(bodyOf(payload)) || (notified != null && shows(payload, notified));
    }

    private boolean shows(Payload payload, Place published) {
      var wrapper = notification.get();
      try {
        wrapper.wrap(
            payload,
            (out, fifo) ->
                ids.get().writeIdentity(out, published.subject(), published.serial(), fifo));
        return hasText(payload.body);
      } finally {
        wrapper.release();
      }
    }

    private boolean hasText(Slice text) {
      return needle == null || needle.isIn(text);
    }

    private Slice bodyOf(Payload payload) {
      return payload.escapedBody.isEmpty()
          ? payload.body
          : unescaper.unescape(expanded, payload.body);
    }
  }
}
