package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Queues;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.topic.Addressee;
import com.tidewell.tideq.api.topic.Publication;
import com.tidewell.tideq.api.topic.QueueLink;
import com.tidewell.tideq.base.Encoder;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A topic as a gateway keeps it, in miniature. Each queue that may subscribe has a link, and a tag
 * with its filter: a number that must divide a message's key, or 0 while it is not subscribed.
 */
final class TestTopic {
  private TestTopic() {}

  static QueueSettings settings(boolean fifo) {
    return QueueSettings.plain(Tenant.rules(fifo, null), 30, 1 << 20);
  }

  /** The directory mends a new link before it answers. */
  static QueueSettings subscribed(QueueSettings topic, String queue, int modulus) {
    return topic.with(draft -> {
      draft.tags.put(queue, Integer.toString(modulus));
      if (QueueLink.find(topic, Wire.ACCOUNT, queue) == null)
        new QueueLink(Wire.ACCOUNT, queue, Part.NOWHERE, 0, 0, 0).putInto(draft);
    });
  }

  static CompletableFuture<Reply.Sent> publish(Queues via, Queue route, List<Letter> letters) {
    var messages = letters.stream().map(letter -> addressed(route.settings(), letter)).toList();
    return via.call(route, route.parts().getFirst(), new Call.Send(messages));
  }

  private static Call.Outgoing addressed(QueueSettings topic, Letter letter) {
    var addressees =
        QueueLink.in(topic).stream()
            .filter(link -> !link.isBroken() && passes(topic, link, letter))
            .map(link -> Addressee.of(link, /* raw= */ true))
            .sorted(Addressee.ORDER)
            .toList();
    var body = new Encoder(64);
    Publication.begin(body, letter.group(), addressees);
    body.raw(letter.outgoing().payload());
    return new Call.Outgoing(
        letter.outgoing().key(), Publication.tagFor(addressees), body.toBytes());
  }

  private static boolean passes(QueueSettings topic, QueueLink link, Letter letter) {
    int modulus = Integer.parseInt(topic.tags().getOrDefault(link.name(), "0"));
    return modulus != 0 && letter.key() % modulus == 0;
  }
}
