package com.tidewell.tideq.gateway.actions.message;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueRoute;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.topic.Addressee;
import com.tidewell.tideq.api.topic.Publication;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.gateway.actions.Turns;
import com.tidewell.tideq.gateway.filter.FilterException;
import com.tidewell.tideq.gateway.message.AttributeReader;
import com.tidewell.tideq.gateway.message.Payload;
import com.tidewell.tideq.gateway.topic.Audience;
import com.tidewell.tideq.gateway.topic.MessageStructure;
import com.tidewell.tideq.gateway.topic.Notification;
import com.tidewell.tideq.gateway.topic.Readers;
import com.tidewell.tideq.gateway.topic.SnsErrors;
import com.tidewell.tideq.gateway.topic.TopicName;
import com.tidewell.tideq.gateway.wire.Output;
import com.tidewell.tideq.gateway.wire.Params;
import com.tidewell.tideq.gateway.wire.Slice;
import com.tidewell.tideq.gateway.wire.SqsError;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Publish and PublishBatch: a send to a topic's subject, which names the queues that get it. */
final class Publish extends Send {
  private static final int MAX_SUBJECT_LENGTH = 100;

  /** The entry that its audience is of. */
  private @Nullable Queue topic;

  private @Nullable Audience audience;
  private String region = "";

  Publish(Workspace workspace) {
    super(workspace);
  }

  /** As in SNS, a bad attribute or a missing default text fails the batch. Other faults do not. */
  @Override
  void read(Params params) {
    region = TopicName.regionPublishedTo(params, exchange().region());
    super.read(params);
    for (int i = 0; i < count(); i++) {
      var fault = entry(i).unreadable;
      if (fault != null
          && (fault.error() == SqsError.SNS_INVALID_VALUE || MessageStructure.lacksDefault(fault)))
        throw fault;
    }
  }

  /**
   * A large topic's audience is gathered in turns. The call then begins again, with every check.
   */
  @Override
  @SuppressWarnings("ReferenceEquality") // Comparing two entries would read them whole.
  void run(QueueRoute route) {
    var directory = exchange().context().backend().directory();
    var entry = route.queue();
    var listeners = audience != null && topic == entry ? audience : Audience.of(entry, directory);
    topic = entry;
    audience = listeners;
    if (listeners.isComplete()) {
      super.run(route);
      return;
    }
    var gathered =
        Turns.run(
            exchange(),
            () -> {
              listeners.gatherNext(entry, directory);
              return !listeners.isComplete();
            });
    await(
        gathered.thenCompose(_ -> failedFuture(new RefusedException(Refusal.STALE_ROUTE, false))));
  }

  @Override
  void read(Draft draft, SendEntry entry, Params params) {
    draft.readBody(params, "Message");
    if (params.has(MessageStructure.PARAMETER)) {
      draft.fixContentHash();
      MessageStructure.choose(params.text(MessageStructure.PARAMETER), draft.payload.body);
    }
    draft.delaySeconds = 0;
    draft.readLabels(params, entry, AttributeReader.Rules.SNS);
    String subject = params.optionalText("Subject");
    if (subject != null) draft.addAttribute(Notification.SUBJECT, Slice.utf8(checked(subject)));
    draft.digest(entry);
  }

  private static String checked(String subject) {
    if (subject.isEmpty()
        || subject.codePointCount(0, subject.length()) > MAX_SUBJECT_LENGTH
        || subject.chars().anyMatch(Character::isISOControl))
      throw SnsErrors.invalid("Subject", "It has from 1 to 100 characters, on one line.");
    return subject;
  }

  @Override
  int place(SendEntry entry, QueueRoute route) {
    int part = super.place(entry, route);
    var draft = draft(entry);
    var payload = draft.payload;
    draft.addAttribute(Notification.TOPIC, Slice.utf8(TopicName.of(route.queue()).arn(region)));
    var addressees = address(entry, payload);
    if (draft.masterKey != null)
      draft.addAttribute(Readers.ATTRIBUTE, Readers.among(addressees, draft.owner));
    long group = payload.groupId.isEmpty() ? 0 : exchange().context().keys().group(payload.groupId);
    draft.tag = Publication.tagFor(addressees);
    long key = draft.key.high() ^ draft.key.low();
    draft.heading = out -> Publication.begin(out, group, key, addressees);
    return part;
  }

  private List<Addressee> address(SendEntry entry, Payload payload) {
    var listeners = Invariant.present(audience, "a topic's audience");
    try {
      var addressees = listeners.addresseesOf(payload);
      if (Notification.fits(payload) || addressees.stream().allMatch(Addressee::raw))
        return addressees;
      return bar(entry, "As a notification in JSON it would be longer than 1048576 bytes.");
    } catch (FilterException e) {
      return bar(entry, e.reason());
    }
  }

  /** Under other subscriptions, an earlier request may have stored it. */
  private static List<Addressee> bar(SendEntry entry, String reason) {
    entry.obstacle = SnsErrors.invalid("Message", reason);
    if (!entry.mayBeResent) throw entry.obstacle;
    return List.of();
  }

  @Override
  void write(SendEntry entry, Output out) {
    exchange().context().ids().writeIdentity(out, entry.subject, entry.serial, route().isFifo());
  }

  @Override
  void giveBack() {
    topic = null;
    audience = null;
    workspace.publishes.giveBack(this);
  }
}
