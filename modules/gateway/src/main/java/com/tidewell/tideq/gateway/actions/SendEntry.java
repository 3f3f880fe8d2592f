package com.tidewell.tideq.gateway.actions;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.DedupKey;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Places;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Queues;
import com.tidewell.tideq.api.WideCalls;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.auth.Crypto;
import com.tidewell.tideq.gateway.message.Attribute;
import com.tidewell.tideq.gateway.message.Payload;
import com.tidewell.tideq.gateway.settings.Limits;
import com.tidewell.tideq.gateway.settings.QueueAttributes;
import com.tidewell.tideq.gateway.wire.Characters;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Result;
import com.tidewell.tideq.gateway.wire.SqsError;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One message to be sent. */
final class SendEntry implements Entry<SendEntry.Keyed, Places> {
  /**
   * A message on its way.
   *
   * @param formerKey the one that it would have had before a recent change of DeduplicationScope
   */
  record Keyed(Call.Outgoing message, @Nullable DedupKey formerKey) {}

  static final EntryAction<Keyed, Places> ACTION =
      new EntryAction<>(SendEntry::new, SendEntry::send);

  private static final String TRACE_HEADER = "AWSTraceHeader";
  private static final int MAX_TRACE_HEADER_BYTES = 4_096;
  private static final int QUEUES_DELAY = -1;

  private final Exchange exchange;
  private final String id;
  private final Bytes body;
  private final int delaySeconds;
  private final String groupId;
  private final String givenDedupId;
  private final List<Attribute> attributes;
  private final String traceHeader;
  private final Bytes bodyMd5;
  private final @Nullable String attributesMd5;
  private final @Nullable String systemAttributesMd5;

  private SendEntry(Exchange exchange, Params params, String id) {
    this.exchange = exchange;
    this.id = id;
    body = params.bytes("MessageBody");
    if (!Characters.areAllowed(body)) {
      throw SqsError.INVALID_MESSAGE_CONTENTS.because(
          "The body may contain only U+9, U+A, U+D, U+20 to U+D7FF, U+E000 to U+FFFD and U+10000 to U+10FFFF.");
    }
    delaySeconds = params.integer("DelaySeconds", 0, Limits.MAX_DELAY_SECONDS, QUEUES_DELAY);
    groupId = params.optionalId("MessageGroupId");
    givenDedupId = params.optionalId("MessageDeduplicationId");
    attributes = Attribute.readAll(params.structure("MessageAttributes"));
    var systemAttributes = Attribute.readAll(params.structure("MessageSystemAttributes"));
    traceHeader = traceHeader(systemAttributes);
    var md5 = exchange.context().md5();
    bodyMd5 = Bytes.wrap(Crypto.digest(md5, body));
    attributesMd5 = Attribute.md5Hex(md5, attributes);
    systemAttributesMd5 = Attribute.md5Hex(md5, systemAttributes);
  }

  /**
   * Rises within a group, since a FIFO queue has one part. Padded so that it also sorts as text.
   */
  static String sequenceNumber(long sequence) {
    return Long.toString(1_000_000_000_000_000_000L + sequence);
  }

  @Override
  public int sizeBytes() {
    int size = body.length();
    for (var attribute : attributes) size += attribute.sizeBytes();
    return size;
  }

  @Override
  public void checkForBatch(Queue queue) {
    if (!queue.settings().rules().fifo()) return;
    if (groupId.isEmpty()) throw Params.missing("MessageGroupId");
    if (givenDedupId.isEmpty() && !QueueAttributes.dedupsByContent(queue.settings())) {
      throw Params.invalid(
          "MessageDeduplicationId",
          "A FIFO queue needs one unless it has ContentBasedDeduplication.");
    }
  }

  @Override
  public Routed<Keyed> route(Queue queue) {
    var settings = queue.settings();
    if (sizeBytes() > settings.maxMessageBytes()) {
      throw Params.invalid(
          "MessageBody",
          "With its attributes, a message must be no longer than "
              + settings.maxMessageBytes()
              + " bytes.");
    }
    var context = exchange.context();
    String dedupId = dedupId(settings);
    boolean perGroup = QueueAttributes.dedupsPerGroup(settings);
    var key =
        dedupId.isEmpty()
            ? context.keys().unnamedSend(queue, exchange.invocation(), id, this::encodeContent)
            : context.keys().namedSend(queue, perGroup ? groupId : "", dedupId);
    long group = settings.rules().fifo() ? context.keys().group(groupId) : 0;
    long now = context.backend().loop().wallMillis();
    var payload =
        new Payload(
            bodyMd5, now, exchange.account(), groupId, dedupId, traceHeader, attributes, body);
    var message = new Call.Outgoing(key, delaySeconds(settings), group, payload.encode());
    var formerKey =
        QueueAttributes.mayHoldKeysOfOtherScope(queue, now / 1000)
            ? context.keys().namedSend(queue, perGroup ? "" : groupId, dedupId)
            : null;
    return new Routed<>(queue.partFor(key), new Keyed(message, formerKey));
  }

  private static CompletableFuture<? extends Places> send(
      Queues via, Queue queue, Part part, List<Keyed> items) {
    List<Call.Outgoing> messages = Lists.transform(items, Keyed::message);
    if (items.getLast().formerKey == null) return WideCalls.send(via, queue, part, messages);
    var formerKeys =
        items.stream().map(item -> Objects.requireNonNullElse(item.formerKey, item.message.key()));
    return WideCalls.sendUnlessFound(via, queue, messages, formerKeys.toList());
  }

  /** A duplicate gets its original's ID but this request's digests, which SDKs check. */
  @Override
  public Result answer(Queue queue, Part part, Places reply, int index) {
    long sequence = reply.sequence(index);
    long subject = reply.part(index, part).subject();
    return out -> {
      out.text("MessageId", exchange.context().ids().of(subject, sequence));
      out.text("MD5OfMessageBody", Payload.hex(bodyMd5));
      out.optionalText("MD5OfMessageAttributes", attributesMd5);
      out.optionalText("MD5OfMessageSystemAttributes", systemAttributesMd5);
      if (queue.settings().rules().fifo()) out.text("SequenceNumber", sequenceNumber(sequence));
    };
  }

  private String dedupId(QueueSettings settings) {
    if (!givenDedupId.isEmpty() || !QueueAttributes.dedupsByContent(settings)) return givenDedupId;
    return HexFormat.of().formatHex(Crypto.digest(exchange.context().sha256(), body));
  }

  private int delaySeconds(QueueSettings settings) {
    if (!settings.rules().fifo())
      return delaySeconds == QUEUES_DELAY ? settings.delaySeconds() : delaySeconds;
    if (delaySeconds > 0)
      throw Params.invalid("DelaySeconds", "In a FIFO queue only the queue can have a delay.");
    return settings.delaySeconds();
  }

  private void encodeContent(Encoder out) {
    out.raw(bodyMd5).text(Strings.nullToEmpty(attributesMd5)).text(groupId).signed(delaySeconds);
  }

  private static String traceHeader(List<Attribute> systemAttributes) {
    for (var attribute : systemAttributes) {
      if (!attribute.name().equals(TRACE_HEADER)
          || !attribute.type().equals("String")
          || attribute.value().length() > MAX_TRACE_HEADER_BYTES) {
        throw Params.invalid(
            "MessageSystemAttributes",
            "Only AWSTraceHeader may be set, to a String of up to 4096 bytes.");
      }
    }
    return systemAttributes.isEmpty() ? "" : systemAttributes.getFirst().value().asUtf8();
  }
}
