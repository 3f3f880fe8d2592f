package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/** A queue's key in the catalog. An account's queues sort together, by name. */
public record QueueName(long account, String name) implements Comparable<QueueName>, Encodable {
  public static QueueName of(Queue queue) {
    return new QueueName(queue.account(), queue.name());
  }

  @Override
  public int compareTo(QueueName other) {
    int byAccount = Long.compare(account, other.account);
    return byAccount != 0 ? byAccount : name.compareTo(other.name);
  }

  @Override
  public void encode(Encoder out) {
    out.number(account).text(name);
  }

  static QueueName decode(Decoder in) {
    return new QueueName(in.number(), in.text());
  }
}
