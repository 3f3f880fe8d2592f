package com.tidewell.tideq.gateway.actions.message;

import com.tidewell.tideq.api.SentTag;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.encryption.MasterKey;
import com.tidewell.tideq.gateway.http.Header;
import com.tidewell.tideq.gateway.http.Hex;
import com.tidewell.tideq.gateway.http.RequestHead;
import com.tidewell.tideq.gateway.message.AttributeReader.Rules;
import com.tidewell.tideq.gateway.message.Attributes;
import com.tidewell.tideq.gateway.message.Md5;
import com.tidewell.tideq.gateway.message.Payload;
import com.tidewell.tideq.gateway.retry.SendKey;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Slice;
import com.tidewell.tideq.gateway.wire.SqsError;
import org.jspecify.annotations.Nullable;

/**
 * One message on its way from its request into a call. It is one of the {@link Workspace}'s tools,
 * and views the parser's bytes. What the answer needs goes into a {@link SendEntry}.
 */
final class Draft implements Encodable {
  static final int QUEUES_DELAY = -1;

  private static final String BODY = "MessageBody";
  private static final String SYSTEM_ATTRIBUTES = "MessageSystemAttributes";
  private static final String TRACE_HEADER = "AWSTraceHeader";
  private static final int MAX_TRACE_HEADER_BYTES = 4_096;

  final Payload payload;
  int delaySeconds;
  boolean hasGivenDedupId;

  final SendKey key = new SendKey();
  long tag;

  /** What it is encrypted under, or null if it stays plain. */
  @Nullable MasterKey masterKey;

  /** The account that owns its queue. */
  long owner;

  /** What is stored before the payload, if it is published. */
  @Nullable Encodable heading;

  private final Workspace workspace;
  private final Encoder attributes;
  private final Encoder contentHash;
  private byte @Nullable [] fixedHash;

  Draft(Workspace workspace) {
    payload = new Payload(workspace.compression);
    this.workspace = workspace;
    attributes = new Encoder(workspace.arrays);
    contentHash = new Encoder(workspace.arrays);
  }

  void read(Params params, SendEntry entry) {
    readBody(params, BODY);
    delaySeconds = params.integer("DelaySeconds", 0, SentTag.MAX_LONG_DELAY_SECONDS, QUEUES_DELAY);
    boolean mayBeCopy = params.bytesOrEmpty("AttributeRules", workspace.text).is("SNS");
    readLabels(params, entry, mayBeCopy ? Rules.SNS : Rules.SQS);
    digest(entry);
    readTraceHeader(params, entry.systemAttributesMd5);
    params.escaped(BODY, payload.escapedBody);
  }

  void readBody(Params params, String member) {
    params.bytes(member, payload.body);
    if (!params.isAllowed(member)) {
      throw SqsError.INVALID_MESSAGE_CONTENTS.because(
          "The body may contain only U+9, U+A, U+D, U+20 to U+D7FF, U+E000 to U+FFFD and U+10000 to U+10FFFF.");
    }
  }

  /** Reads its IDs and its attributes. */
  void readLabels(Params params, SendEntry entry, Rules rules) {
    params.optionalId("MessageGroupId", payload.groupId);
    hasGivenDedupId = !params.optionalId("MessageDeduplicationId", payload.dedupId).isEmpty();
    entry.sizeBytes =
        payload.body.length()
            + workspace.attributeReader.read(params, "MessageAttributes", rules, attributes);
    payload.attributes.set(attributes);
  }

  /** For one that no receive shows. There are too few for their count to take two bytes. */
  void addAttribute(Slice name, Slice value) {
    if (attributes.size() == 0) attributes.u8(0);
    attributes.value(name).text("String").value(value).array()[0]++;
    payload.attributes.set(attributes);
  }

  void digest(SendEntry entry) {
    var body = payload.body;
    workspace.attributes.digest(payload.attributes, Attributes.ALL, entry.attributesMd5);
    payload.bodyMd5.set(workspace.md5.finish(body.array(), body.start(), body.length()));
    entry.bodyMd5.set(payload.bodyMd5);
  }

  /** Takes the request's trace unless it has its own. One that cannot be stored fails no send. */
  void inheritTrace(RequestHead head) {
    int start = head.start(Header.X_AMZN_TRACE_ID);
    int end = head.end(Header.X_AMZN_TRACE_ID);
    if (!payload.traceHeader.isEmpty() || end - start > MAX_TRACE_HEADER_BYTES) return;
    for (int at = start; at < end; at++) {
      if (head.array()[at] < ' ') return;
    }
    payload.traceHeader.set(head.array(), start, end - start);
  }

  /** Makes a dedup ID from the body, or none, unless the sender gave one. */
  void settleDedupId(boolean byContent) {
    if (hasGivenDedupId) return;
    contentHash.clear();
    if (byContent) Hex.write(contentHash, fixedHash != null ? fixedHash : hashOfBody());
    payload.dedupId.set(contentHash);
  }

  /** A dedup ID by content will cover the body as it is now, though only a part is stored. */
  void fixContentHash() {
    fixedHash = hashOfBody().clone();
  }

  private byte[] hashOfBody() {
    return workspace.sha256.finish(
        payload.body.array(), payload.body.start(), payload.body.length());
  }

  /** Writes what is stored. */
  @Override
  public void encode(Encoder out) {
    if (heading != null) heading.encode(out);
    if (masterKey == null) payload.encode(out);
    else payload.encrypt(out, workspace.cipher, masterKey, owner);
  }

  /** Lets go of its request. */
  void clear() {
    payload.clear();
    heading = null;
    fixedHash = null;
    attributes.release();
    contentHash.release();
  }

  private void readTraceHeader(Params params, Md5 systemAttributesMd5) {
    var stored = workspace.systemAttributes;
    stored.release();
    systemAttributesMd5.clear();
    if (workspace.attributeReader.read(params, SYSTEM_ATTRIBUTES, Rules.SQS, stored) == 0) return;
    var each = workspace.attributes;
    for (each.open(workspace.text.set(stored)); each.next(); ) {
      if (!each.name().is(TRACE_HEADER)
          || !each.type().is("String")
          || each.value().length() > MAX_TRACE_HEADER_BYTES) {
        throw Params.invalid(
            SYSTEM_ATTRIBUTES, "Only AWSTraceHeader may be set, to a String of up to 4096 bytes.");
      }
    }
    each.digest(workspace.text, Attributes.ALL, systemAttributesMd5);
    // It is kept behind the attributes, whose buffer may move.
    int attributesBytes = attributes.size();
    attributes.raw(each.value().array(), each.value().start(), each.value().length());
    payload.attributes.set(attributes.array(), 0, attributesBytes);
    payload.traceHeader.set(attributes.array(), attributesBytes, each.value().length());
  }
}
