package com.tidewell.tideq.gateway.actions.message;

import com.tidewell.tideq.gateway.wire.Slice;

/** What a receive can show of a message besides its body and its sender's attributes. */
@SuppressWarnings("ImmutableEnumChecker") // Nothing moves the keys.
enum SystemAttribute {
  SENDER("SenderId"),
  SENT("SentTimestamp"),
  RECEIVE_COUNT("ApproximateReceiveCount"),
  FIRST_RECEIVE("ApproximateFirstReceiveTimestamp"),
  GROUP("MessageGroupId"),
  DEDUP_ID("MessageDeduplicationId"),
  TRACE_HEADER("AWSTraceHeader"),
  SEQUENCE_NUMBER("SequenceNumber"),
  DEAD_LETTER_SOURCE("DeadLetterQueueSourceArn");

  private static final SystemAttribute[] ALL = values();

  final Slice key;

  SystemAttribute(String name) {
    key = Slice.utf8(name);
  }

  /** 0 if there is none of that name. */
  static int bitOf(Slice name) {
    for (var attribute : ALL) {
      if (attribute.key.is(name)) return attribute.bit();
    }
    return 0;
  }

  @SuppressWarnings("EnumOrdinal") // The bits never leave this process.
  int bit() {
    return 1 << ordinal();
  }
}
