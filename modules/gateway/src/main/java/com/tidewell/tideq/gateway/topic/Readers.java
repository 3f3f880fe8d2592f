package com.tidewell.tideq.gateway.topic;

import com.tidewell.tideq.api.topic.Addressee;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.message.Attributes;
import com.tidewell.tideq.gateway.wire.Slice;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The other accounts to whose queues a topic's message is addressed. It is encrypted once, for the
 * topic's owner, so only this list inside it can show that a copy lies where it was never sent.
 */
public final class Readers {
  /** A reserved attribute, which needs version 8. Its value is a run of numbers. */
  public static final Slice ATTRIBUTE = Slice.utf8("~To");

  /** Each copy holds the whole list, so a longer one is left out. */
  private static final int MOST_LISTED = 64;

  private Readers() {}

  /** Null if there are too many. */
  public static @Nullable Slice among(List<Addressee> addressees, long topicsOwner) {
    var accounts = new TreeSet<Long>();
    for (var addressee : addressees) {
      for (var queue = addressee; queue != null; queue = queue.fallback()) {
        if (queue.account() != topicsOwner) accounts.add(queue.account());
      }
      if (accounts.size() > MOST_LISTED) return null;
    }
    var out = new Encoder(Long.BYTES * accounts.size());
    accounts.forEach(out::number);
    return new Slice().set(out);
  }

  /** Whether a message that was encrypted for another account can have come to this one's queue. */
  public static boolean mayInclude(long account, Attributes ofMessage) {
    boolean wasPublished = false;
    while (ofMessage.next()) {
      if (ofMessage.name().is(ATTRIBUTE)) return lists(ofMessage.value(), account);
      wasPublished |= ofMessage.name().is(Notification.TOPIC);
    }
    return wasPublished;
  }

  private static boolean lists(Slice value, long account) {
    var in = new Decoder().borrow(value.array(), value.start(), value.length());
    while (in.remaining() > 0) {
      if (in.number() == account) return true;
    }
    return false;
  }
}
