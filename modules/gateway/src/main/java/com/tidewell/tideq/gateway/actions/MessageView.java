package com.tidewell.tideq.gateway.actions;

import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.gateway.message.Attribute;
import com.tidewell.tideq.gateway.message.Payload;
import com.tidewell.tideq.gateway.settings.QueueName;
import com.tidewell.tideq.gateway.wire.MapShape;
import com.tidewell.tideq.gateway.wire.Output;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Shows a stored message, with those of its attributes that the caller has asked for. */
record MessageView(Exchange exchange, List<String> systemNames, List<String> attributeNames) {
  private static final String ALL = "All";

  static MessageView asRequested(Exchange exchange) {
    var params = exchange.params();
    var systemNames = new ArrayList<>(params.texts("AttributeNames"));
    systemNames.addAll(params.texts("MessageSystemAttributeNames"));
    return new MessageView(exchange, systemNames, params.texts("MessageAttributeNames"));
  }

  static MessageView complete(Exchange exchange) {
    return new MessageView(exchange, List.of(ALL), List.of(ALL));
  }

  /** A dead letter keeps the ID that it was sent with. */
  String id(Part part, Message message) {
    return exchange.context().ids().of(part, message.serial(), message.origin());
  }

  void write(Output out, Queue queue, Part part, Message message) {
    var payload = Payload.decode(message.payload());
    out.text("MD5OfBody", Payload.hex(payload.bodyMd5()));
    out.text("Body", payload.body());
    if (!systemNames.isEmpty())
      out.textMap(MapShape.ATTRIBUTES, systemAttributes(queue, part, message, payload));
    if (payload.attributes().isEmpty()) return;
    var wanted = new LinkedHashMap<String, Attribute>();
    for (var attribute : payload.attributes()) {
      if (attributeNames.stream().anyMatch(attribute::isNamedBy))
        wanted.put(attribute.name(), attribute);
    }
    out.optionalText(
        "MD5OfMessageAttributes",
        Attribute.md5Hex(exchange.context().md5(), List.copyOf(wanted.values())));
    out.structureMap(MapShape.MESSAGE_ATTRIBUTES, wanted);
  }

  private Map<String, String> systemAttributes(
      Queue queue, Part part, Message message, Payload payload) {
    boolean fifo = queue.settings().rules().fifo();
    var origin = message.origin();
    var all = new LinkedHashMap<String, String>();
    all.put("SenderId", QueueName.accountId(payload.sender()));
    long sent =
        message.redrivenWallMillis() != 0 ? message.redrivenWallMillis() : payload.sentWallMillis();
    all.put("SentTimestamp", Long.toString(sent));
    all.put("ApproximateReceiveCount", Integer.toString(message.receiveCount()));
    if (message.firstReceiveWallMillis() != 0)
      all.put("ApproximateFirstReceiveTimestamp", Long.toString(message.firstReceiveWallMillis()));
    all.put("MessageGroupId", payload.groupId());
    all.put(
        "MessageDeduplicationId", fifo && origin != null ? id(part, message) : payload.dedupId());
    all.put("AWSTraceHeader", payload.traceHeader());
    if (fifo) all.put("SequenceNumber", SendEntry.sequenceNumber(message.serial()));
    var source = origin == null ? null : exchange.directory().queueOf(origin.source().subject());
    if (source != null)
      all.put("DeadLetterQueueSourceArn", QueueName.of(source).arn(exchange.region()));
    all.values().removeIf(String::isEmpty);
    if (!systemNames.contains(ALL)) all.keySet().retainAll(systemNames);
    return all;
  }
}
