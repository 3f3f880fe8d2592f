package com.tidewell.tideq.queue.lease;

import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.MessagesFrame;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.queue.store.Envelope;
import com.tidewell.tideq.queue.store.Tag;
import com.tidewell.tideq.queue.view.Candidate;
import com.tidewell.tideq.raft.Proposal;
import com.tidewell.tideq.state.WriteListener;
import com.tidewell.tideq.state.WriteOutcome;
import org.jspecify.annotations.Nullable;

/** One message of a {@link Delivery}, from its reservation to its place in the reply. */
final class Claim extends Candidate implements WriteListener {
  private static final int NO_BODY = -1;

  /** The delivery's next message. */
  @Nullable Claim next;

  /** False once it has dropped out of the reply. It stays reserved until the delivery ends. */
  boolean included;

  private @Nullable Delivery delivery;

  /** Where its payload lies among the delivery's bodies. */
  private int payloadStart;

  private int payloadBytes;

  /** Only for a message that was moved here, or a topic's copy. */
  private @Nullable Envelope envelope;

  private long receipt;

  void join(Delivery owner) {
    delivery = owner;
    included = true;
    payloadStart = NO_BODY;
  }

  void clear() {
    delivery = null;
    next = null;
    envelope = null;
  }

  boolean hasBody() {
    return payloadStart != NO_BODY;
  }

  /** Its body is all that the encoder has from there on. */
  void foundBody(Encoder bodies, int start) {
    int length = bodies.size() - start;
    payloadBytes = length;
    if (Tag.hasEnvelope(tag())) {
      envelope = Envelope.open(tag(), Bytes.wrap(bodies.array(), start, length));
      payloadBytes = envelope.payload().length();
      record.setBroughtBy(envelope.move());
    }
    payloadStart = bodies.size() - payloadBytes;
  }

  Decoder payload(Encoder bodies, Decoder into) {
    return into.borrow(bodies.array(), payloadStart, payloadBytes);
  }

  /** Adds it to the reply. */
  void encode(Encoder out, long serial, Decoder payload) {
    var past = envelope == null ? Envelope.NO_PAST : envelope;
    MessagesFrame.add(
        out,
        sequence(),
        serial,
        Message.State.IN_FLIGHT,
        receipt,
        past.receives(record),
        past.firstReceive(record),
        past.origin(),
        past.redrivenWallMillis(),
        payload);
  }

  @Override
  public long prefetch() {
    return record.claim() + delivery().prefetch(payloadStart);
  }

  /** A replay keeps its receipt. */
  @Override
  public void written(long revision) {
    receipt = record.claim() == 0 ? revision : record.claim();
    delivery().writeEnded();
  }

  @Override
  public void refused(WriteOutcome.Refused why) {
    included = false;
    delivery().writeEnded();
  }

  @Override
  public void failed(Proposal.Failure why) {
    included = false;
    delivery().writeFailed(why);
  }

  private Delivery delivery() {
    return Invariant.present(delivery, "the delivery of a claim");
  }
}
