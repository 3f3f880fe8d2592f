package com.tidewell.tideq.gateway.actions;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.DedupKey;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.QueueRoute;
import com.tidewell.tideq.api.SentFrame;
import com.tidewell.tideq.api.SentTag;
import com.tidewell.tideq.api.WideCalls;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.http.Header;
import com.tidewell.tideq.gateway.message.SendKey;
import com.tidewell.tideq.gateway.settings.QueueAttributes;
import com.tidewell.tideq.gateway.wire.Output;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.SqsError;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** SendMessage and SendMessageBatch. */
final class Send extends EntryAction<SendEntry> {
  /** A message's key, tags, checksum and length, with room for the call's head. */
  private static final int FRAMING_BYTES = 64;

  Send(Workspace workspace) {
    super(workspace);
  }

  @Override
  SendEntry newEntry() {
    return new SendEntry(workspace);
  }

  @Override
  void read(SendEntry entry, Params params) {
    entry.read(params);
    var head = exchange().headers();
    if (head.has(Header.X_AMZN_TRACE_ID)) entry.inheritTrace(head);
  }

  @Override
  void checkForBatch(SendEntry entry, QueueRoute route) {
    if (!route.isFifo()) return;
    if (entry.payload.groupId.isEmpty()) {
      var missing = Params.missing("MessageGroupId");
      throw type().isBatch ? SqsError.INVALID_PARAMETER.because(missing.getMessage()) : missing;
    }
    if (!entry.hasGivenDedupId && !dedupsByContent(route)) {
      throw Params.invalid(
          "MessageDeduplicationId",
          "A FIFO queue needs one unless it has ContentBasedDeduplication.");
    }
  }

  @Override
  int place(SendEntry entry, QueueRoute route) {
    if (entry.sizeBytes > route.maxMessageBytes()) {
      throw Params.invalid(
          "MessageBody",
          "Message must be shorter than %d bytes, or just as long, with its attributes."
              .formatted(route.maxMessageBytes()));
    }
    var exchange = exchange();
    var keys = exchange.context().keys();
    var payload = entry.payload;
    long group = route.isFifo() ? keys.group(payload.groupId) : 0;
    entry.tag = SentTag.of(group, delaySeconds(entry, route));
    payload.sentWallMillis = exchange.wallMillis();
    payload.sender = exchange.account();
    entry.settleDedupId(dedupsByContent(route));
    if (payload.dedupId.isEmpty()) {
      keys.unnamedSend(
          route.subject(0),
          exchange.invocation(),
          entry.id,
          payload,
          entry.attributesMd5,
          entry.delaySeconds,
          entry.key);
    } else {
      keys.namedSend(route.subject(0), payload, dedupsPerGroup(route), entry.key);
    }
    return route.partFor(entry.key.low());
  }

  /** Otherwise an original may lie in another part, or under another key. */
  @Override
  boolean needsOneCall(QueueRoute route) {
    return !route.wasWidened() && !mayHoldKeysOfOtherScope(route);
  }

  @Override
  public void encode(Encoder out) {
    int roomBytes = 0;
    for (int i = 0; i < count(); i++) {
      if (entry(i).failure == null) roomBytes += FRAMING_BYTES + entry(i).payload.roomBytes();
    }
    out.reserve(roomBytes);
    workspace.sendWriter.begin(out);
    for (int i = 0; i < count(); i++) {
      var entry = entry(i);
      if (entry.failure != null) continue;
      var key = entry.key;
      workspace.sendWriter.add(out, key.high(), key.low(), key.attempt(), entry.tag, entry.payload);
    }
  }

  @Override
  int openReply(Decoder reply) {
    return SentFrame.open(reply);
  }

  @Override
  void readOutcome(SendEntry entry, Decoder reply) {
    entry.subject = route().subject(entry.part);
    entry.serial = SentFrame.nextSerial(reply);
  }

  @Override
  CompletableFuture<Void> carry(Part part, List<SendEntry> some) {
    var queue = route().queue();
    var messages = some.stream().map(Send::outgoing).toList();
    var sent =
        mayHoldKeysOfOtherScope(route())
            ? WideCalls.sendUnlessFound(
                exchange(), queue, messages, some.stream().map(this::keyInOtherScope).toList())
            : WideCalls.send(exchange(), queue, part, messages);
    return sent.thenAccept(places -> {
      for (int i = 0; i < some.size(); i++) {
        some.get(i).subject = places.part(i, part).subject();
        some.get(i).serial = places.sequence(i);
      }
    });
  }

  /** A duplicate gets its original's ID but this request's digests, which SDKs check. */
  @Override
  void write(SendEntry entry, Output out) {
    exchange().context().ids().write(out, "MessageId", entry.subject, entry.serial, null);
    entry.payload.bodyMd5.write(out, "MD5OfMessageBody");
    entry.attributesMd5.write(out, "MD5OfMessageAttributes");
    entry.systemAttributesMd5.write(out, "MD5OfMessageSystemAttributes");
    if (route().isFifo()) MessageWriter.writeSequenceNumber(out, "SequenceNumber", entry.serial);
  }

  @Override
  void giveBack() {
    workspace.sends.giveBack(this);
  }

  private static Call.Outgoing outgoing(SendEntry entry) {
    var payload = new Encoder(entry.payload.roomBytes()).value(entry.payload);
    return new Call.Outgoing(entry.key.toRecord(), entry.tag, payload.toBytes());
  }

  /** The one that it would have had before a recent change of DeduplicationScope. */
  private DedupKey keyInOtherScope(SendEntry entry) {
    var key = new SendKey();
    var keys = exchange().context().keys();
    keys.namedSend(route().subject(0), entry.payload, !dedupsPerGroup(route()), key);
    return key.toRecord();
  }

  private boolean mayHoldKeysOfOtherScope(QueueRoute route) {
    return route.hasDocuments()
        && QueueAttributes.mayHoldKeysOfOtherScope(route.queue(), exchange().wallSeconds());
  }

  private static boolean dedupsByContent(QueueRoute route) {
    return route.hasDocuments() && QueueAttributes.dedupsByContent(route.queue().settings());
  }

  private static boolean dedupsPerGroup(QueueRoute route) {
    return route.hasDocuments() && QueueAttributes.dedupsPerGroup(route.queue().settings());
  }

  private static int delaySeconds(SendEntry entry, QueueRoute route) {
    if (route.isFifo() && entry.delaySeconds > 0)
      throw Params.invalid("DelaySeconds", "In a FIFO queue only the queue can have a delay.");
    boolean queuesOwn = route.isFifo() || entry.delaySeconds == SendEntry.QUEUES_DELAY;
    return queuesOwn ? route.delaySeconds() : entry.delaySeconds;
  }
}
