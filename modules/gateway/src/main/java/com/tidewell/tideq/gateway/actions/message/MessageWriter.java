package com.tidewell.tideq.gateway.actions.message;

import static com.tidewell.tideq.gateway.wire.MapShape.ATTRIBUTES;
import static com.tidewell.tideq.gateway.wire.Output.VALUE;

import com.tidewell.tideq.api.MessagesFrame;
import com.tidewell.tideq.api.Payloads;
import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.gateway.actions.Exchange;
import com.tidewell.tideq.gateway.auth.Digest;
import com.tidewell.tideq.gateway.encryption.Keyring;
import com.tidewell.tideq.gateway.encryption.PayloadCipher;
import com.tidewell.tideq.gateway.message.Attributes;
import com.tidewell.tideq.gateway.message.MessageIds;
import com.tidewell.tideq.gateway.message.Payload;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.topic.Notification;
import com.tidewell.tideq.gateway.topic.Readers;
import com.tidewell.tideq.gateway.wire.Digits;
import com.tidewell.tideq.gateway.wire.Output;
import com.tidewell.tideq.gateway.wire.Slice;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Shows one stored message after another, straight from its reply's bytes. */
final class MessageWriter {
  private static final int MOST_KEPT_BYTES = 64 << 10;

  private final Attributes attributes;
  private final Encoder expandedBody;
  private final Encoder decrypted;
  private final Digest md5 = Digest.md5();
  private final Decoder plain = new Decoder();
  private final PayloadCipher cipher;
  private final Payload payload;
  private final Decoder names = new Decoder();
  private final Slice name = new Slice();
  private final Predicate<Slice> isWanted = this::isWanted;
  private @Nullable WantedAttributes wanted;
  private boolean mapBegun;
  private final Notification notification;

  /** Where the open message was published, if it is shown as a notification. Otherwise 0. */
  private long topicSubject;

  private long topicSerial;

  MessageWriter(Attributes attributes, ArrayPool arrays, Payload payload, PayloadCipher cipher) {
    this.payload = payload;
    this.attributes = attributes;
    this.cipher = cipher;
    expandedBody = new Encoder(arrays);
    decrypted = new Encoder(arrays);
    notification = new Notification(arrays);
  }

  /**
   * Reads the cursor's message. It throws an SqsException if that cannot be decrypted, or cannot
   * have come to a queue of that owner.
   */
  void open(MessagesFrame.Reader message, long owner, Keyring.Held keys, Exchange exchange) {
    long account = owner;
    var stored = message.payload();
    topicSubject = 0;
    if (stored.remaining() > 0 && stored.array()[stored.position()] == Payloads.NOTIFICATION) {
      stored.skip(1);
      topicSubject = stored.fixed64();
      topicSerial = stored.fixed64();
    }
    if (PayloadCipher.isEncrypted(stored)) {
      account = cipher.decrypt(stored, decrypted, keys);
      stored = plain.borrow(decrypted);
    }
    payload.read(stored, expandedBody);
    if (payload.isFromOwner) payload.sender = account;
    if (account != owner
        && !Readers.mayInclude(owner, account, payload, exchange.admin()::mayHaveInherited))
      throw PayloadCipher.changed();
  }

  /**
   * Writes the body of the message that is open, and those of its attributes that are asked for.
   */
  void writeContent(
      Output out,
      Exchange exchange,
      boolean fifo,
      long subject,
      MessagesFrame.Reader message,
      WantedAttributes asked) {
    if (topicSubject != 0)
      notification.wrap(
          payload,
          (json, ofFifo) ->
              exchange.context().ids().writeIdentity(json, topicSubject, topicSerial, ofFifo));
    var body = payload.body;
    if (payload.bodyMd5.isEmpty())
      payload.bodyMd5.set(md5.finish(body.array(), body.start(), body.length()));
    payload.bodyMd5.write(out, "MD5OfBody");
    if (payload.escapedBody.isEmpty()) out.text("Body", payload.body);
    else out.escapedText("Body", expandedBody);
    payload.body.clear();
    payload.escapedBody.clear();
    if (expandedBody.array().length > MOST_KEPT_BYTES) expandedBody.release();
    if (topicSubject != 0) notification.release();
    wanted = asked;
    if (asked.hasSystem()) writeSystemAttributes(out, exchange, fifo, subject, message);
    attributes.write(out, payload.attributes, isWanted);
    if (decrypted.array().length > MOST_KEPT_BYTES) {
      payload.clear();
      plain.forget();
      decrypted.release();
    }
  }

  private void writeSystemAttributes(
      Output out, Exchange exchange, boolean fifo, long subject, MessagesFrame.Reader message) {
    mapBegun = false;
    var origin = message.origin();
    long redriven = message.redrivenWallMillis();
    number(out, SystemAttribute.SENDER, payload.sender, QueueName.ACCOUNT_DIGITS);
    number(out, SystemAttribute.SENT, redriven != 0 ? redriven : payload.sentWallMillis, 1);
    number(out, SystemAttribute.RECEIVE_COUNT, message.receiveCount(), 1);
    if (message.firstReceiveWallMillis() != 0)
      number(out, SystemAttribute.FIRST_RECEIVE, message.firstReceiveWallMillis(), 1);
    text(out, SystemAttribute.GROUP, payload.groupId);
    if (!fifo || origin == null) {
      text(out, SystemAttribute.DEDUP_ID, payload.dedupId);
    } else if (beginEntry(out, SystemAttribute.DEDUP_ID)) {
      exchange.context().ids().write(out, VALUE, subject, message.serial(), origin);
      out.endEntry(ATTRIBUTES);
    }
    text(out, SystemAttribute.TRACE_HEADER, payload.traceHeader);
    if (fifo && beginEntry(out, SystemAttribute.SEQUENCE_NUMBER)) {
      MessageIds.writeSequenceNumber(out, VALUE, message.serial());
      out.endEntry(ATTRIBUTES);
    }
    var directory = exchange.context().backend().directory();
    var source = origin == null ? null : directory.queueOf(origin.source().subject());
    if (source != null) {
      var arn = Slice.utf8(QueueName.of(source).arn(exchange.region()));
      text(out, SystemAttribute.DEAD_LETTER_SOURCE, arn);
    }
    if (mapBegun) out.endMap();
  }

  private void number(Output out, SystemAttribute attribute, long value, int width) {
    if (!beginEntry(out, attribute)) return;
    writeDigits(out, VALUE, value, width);
    out.endEntry(ATTRIBUTES);
  }

  private void text(Output out, SystemAttribute attribute, Slice value) {
    if (value.isEmpty() || !beginEntry(out, attribute)) return;
    out.text(VALUE, value);
    out.endEntry(ATTRIBUTES);
  }

  /** Returns false, having written nothing, unless it is wanted. */
  private boolean beginEntry(Output out, SystemAttribute attribute) {
    if (!wanted().has(attribute)) return false;
    if (!mapBegun) out.beginMap(ATTRIBUTES);
    mapBegun = true;
    out.beginEntry(ATTRIBUTES, attribute.key);
    return true;
  }

  private boolean isWanted(Slice attribute) {
    return !Notification.isReserved(attribute) && wanted().has(attribute, names, name);
  }

  private WantedAttributes wanted() {
    return Invariant.present(wanted, "what is wanted");
  }

  private static void writeDigits(Output out, String member, long value, int width) {
    Digits.decimal(out.beginText(member), value, width);
    out.endText(member);
  }
}
