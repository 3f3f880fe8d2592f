package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.stream.Stream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Gives a rare reply its serial numbers as it leaves. The engine itself counts in sequence numbers,
 * which are dense, and which a restored cluster therefore uses again.
 */
final class SerialNumbers {
  private SerialNumbers() {}

  static Reply addTo(Reply reply, Stream stream, long subject) {
    UnaryOperator<Long> serial = sequence -> stream.serial(subject, sequence);
    return switch (reply) {
      case Reply.Found(var found) ->
          new Reply.Found(map(found, each -> each > 0 ? serial.apply(each) : each));
      case Reply.Messages(var messages, int neededBytes) ->
          new Reply.Messages(
              map(messages, each -> each.withSerial(stream.serial(subject, each.sequence()))),
              neededBytes);
      case Reply.Listing(var page, long resumeAfter, long lastSequence) ->
          new Reply.Listing(
              map(page, each -> each.withSerial(stream.serial(subject, each.sequence()))),
              resumeAfter,
              lastSequence);
      case Reply.Matches(var page, int searched, int unreadable) ->
          new Reply.Matches((Reply.Listing) addTo(page, stream, subject), searched, unreadable);
      default -> reply;
    };
  }

  private static <T> List<T> map(List<T> items, UnaryOperator<T> change) {
    var changed = new ArrayList<>(items);
    changed.replaceAll(change);
    return changed;
  }
}
