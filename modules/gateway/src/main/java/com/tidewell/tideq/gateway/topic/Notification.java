package com.tidewell.tideq.gateway.topic;

import com.tidewell.tideq.base.ArrayPool;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.auth.Digest;
import com.tidewell.tideq.gateway.message.Attributes;
import com.tidewell.tideq.gateway.message.Payload;
import com.tidewell.tideq.gateway.settings.Limits;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.wire.MapShape;
import com.tidewell.tideq.gateway.wire.Output;
import com.tidewell.tideq.gateway.wire.Protocol;
import com.tidewell.tideq.gateway.wire.Slice;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Arrays;
import java.util.Base64;
import java.util.Locale;

/**
 * The JSON in which a queue shows a topic's message, unless its delivery is raw. It is written at
 * each receive, so a message is stored in one form, and can show the ID that storing it gave it.
 *
 * <p>What only a notification shows is kept in the payload's attributes, and so is encrypted. Their
 * names are such as no client can give.
 */
public final class Notification {
  public static final Slice TOPIC = Slice.utf8("~TopicArn");
  public static final Slice SUBJECT = Slice.utf8("~Subject");

  /** Enough for a message with the usual number of attributes, reserved ones among them. */
  private static final int MARKUP_BYTES = 1 << 10;

  private static final int USUAL_ATTRIBUTES = 12;
  private static final long ATTRIBUTE_MARKUP_BYTES = 32;
  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  /** Writes the members that the message's publisher was answered with. */
  @FunctionalInterface
  public interface Identity {
    void write(Output out, boolean fifo);
  }

  private final Output json = Protocol.JSON.newOutput();
  private final Attributes attributes = new Attributes();
  private final Digest md5 = Digest.md5();
  private final Encoder text;

  /** An instance belongs to one loop. */
  public Notification(ArrayPool arrays) {
    text = new Encoder(arrays);
  }

  public static boolean isReserved(Slice attribute) {
    return attribute.at(0) == '~';
  }

  /** Whether its notification is short enough to be a queue's message. */
  public static boolean fits(Payload message) {
    var body = message.body;
    long bytes = MARKUP_BYTES + 2L * message.attributes.length() + body.length();
    if (!message.attributes.isEmpty())
      bytes += ATTRIBUTE_MARKUP_BYTES * Math.max(0, message.attributes.at(0) - USUAL_ATTRIBUTES);
    if (bytes + body.length() <= Limits.MAX_MESSAGE_BYTES) return true;
    for (int i = 0; i < body.length(); i++) {
      if ("\"\\\n\r\t".indexOf(body.at(i)) >= 0) bytes++;
    }
    return bytes <= Limits.MAX_MESSAGE_BYTES;
  }

  /** Makes the payload that of its notification, until the next {@link #release}. */
  public void wrap(Payload message, Identity identity) {
    text.clear();
    json.writeAnswer(text, "", out -> write(out, message, identity), _ -> {});
    message.body.set(text);
    message.attributes.clear();
    message.bodyMd5.set(md5.finish(text.array(), 0, text.size()));
  }

  public void release() {
    text.release();
  }

  private void write(Output out, Payload message, Identity identity) {
    out.text("Type", "Notification");
    boolean hasAttributes = false;
    for (attributes.open(message.attributes); attributes.next(); ) {
      if (attributes.name().is(TOPIC)) writeSource(out, attributes.value().toString(), identity);
      else if (attributes.name().is(SUBJECT)) out.text("Subject", attributes.value());
      else hasAttributes |= !isReserved(attributes.name());
    }
    out.text("Message", message.body);
    out.text("Timestamp", TIME.format(Instant.ofEpochMilli(message.sentWallMillis)));
    if (!hasAttributes) return;
    out.beginStructure("MessageAttributes");
    for (attributes.open(message.attributes); attributes.next(); ) {
      if (!isReserved(attributes.name())) writeAttribute(out);
    }
    out.endStructure("MessageAttributes");
  }

  private static void writeSource(Output out, String topicArn, Identity identity) {
    identity.write(out, QueueName.isFifo(topicArn));
    out.text("TopicArn", topicArn);
  }

  private void writeAttribute(Output out) {
    var value = attributes.value();
    if (attributes.type().hasAt(0, "Binary"))
      value =
          Slice.of(
              Base64.getEncoder()
                  .encode(Arrays.copyOfRange(value.array(), value.start(), value.end())));
    out.beginEntry(MapShape.MESSAGE_ATTRIBUTES, attributes.name());
    out.beginStructure(Output.VALUE);
    out.text("Type", attributes.type());
    out.text("Value", value);
    out.endStructure(Output.VALUE);
    out.endEntry(MapShape.MESSAGE_ATTRIBUTES);
  }
}
