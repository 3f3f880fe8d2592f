package com.tidewell.tideq.queue.call;

import com.tidewell.tideq.api.CallHead;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.SentFrame;
import com.tidewell.tideq.api.SentTag;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.queue.retry.LookUps;
import com.tidewell.tideq.queue.store.Tag;
import com.tidewell.tideq.queue.view.QueueView;
import com.tidewell.tideq.stream.Stream;
import com.tidewell.tideq.stream.StreamOutcome;
import org.jspecify.annotations.Nullable;

/**
 * One send, which is one append to the stream, and then its own reply. The state store is written
 * only before a queue's first delayed message.
 */
final class Send extends Operation implements Stream.AppendListener, Encodable {
  private static final int USUAL_COUNT = 10;

  private final Sends home;

  /** Until they are appended. They are borrowed, unless that has to wait. */
  private @Nullable Decoder messages;

  private long[] sequences = new long[USUAL_COUNT];
  private final Stream.Arrival arrival = new Stream.Arrival();
  private long arrivedMillis;
  private long heldMillis;
  private int count;
  private int outcomes;
  private boolean delays;
  private boolean hasGroups;

  /** The tag of all its messages, or {@link AttemptTag#ANY} if they differ. */
  private long attempt;

  /** Unless null, why nothing new can be stored, so that only a resend can be answered. */
  private @Nullable Refusal obstacle;

  Send(Sends home) {
    this.home = home;
  }

  Send read(CallHead head, Decoder call) {
    delays = false;
    hasGroups = false;
    int read = 0;
    for (var reader = home.reader.open(head, call); reader.next(); ) {
      delays |= SentTag.delaySeconds(reader.tag()) > 0;
      hasGroups |= Tag.group(reader.tag()) != 0;
      attempt = read++ == 0 || attempt == reader.attempt() ? reader.attempt() : AttemptTag.ANY;
    }
    home.reader.forget();
    messages = call;
    arrivedMillis = head.arrivedMillis();
    heldMillis = head.heldMillis();
    count = head.count();
    outcomes = 0;
    if (count > sequences.length) sequences = new long[count];
    return this;
  }

  @Override
  public void start() {
    enterWithoutExpiry();
    if (messages != null && isOpen()) messages = new Decoder(messages.rest());
  }

  @Override
  public void entered(QueueView view) {
    obstacle = obstacleIn(view);
    if (count == 0) {
      reply(this);
    } else if (hasGroups && view.shouldBecomeFair()) {
      core().stores().indexGroups(subject(), ifSure(this::enterWithoutExpiry));
    } else if (!delays || obstacle != null || view.profile().delaysFrom() != 0) {
      append();
    } else {
      long next = view.lastSequence() + 1;
      core()
          .stores()
          .updateProfile(subject(), profile -> profile.withDelaysFrom(next), ifSure(this::append));
    }
  }

  @Override
  public void confirmed(QueueView view) {
    throw Invariant.broken("a send asks for no confirmation");
  }

  @Override
  public void stored(long sequence, boolean duplicate) {
    sequences[outcomes++] = sequence;
    if (outcomes < count) return;
    reply(this);
    release();
  }

  /** A refusal says that nothing was stored. The repeat finds the stored ones by their keys. */
  @Override
  public void notStored(StreamOutcome why) {
    if (obstacle != null && why == StreamOutcome.Refused.STALE_VERSION) refuse(obstacle);
    else if (outcomes == 0 || why instanceof StreamOutcome.Refused) fail(why);
    else retry();
    if (++outcomes == count) release();
  }

  @Override
  public void encode(Encoder out) {
    var stream = core().stores().stream();
    SentFrame.begin(out, count);
    for (int i = 0; i < count; i++) SentFrame.add(out, stream.serial(subject(), sequences[i]));
  }

  @Override
  public void recycle() {
    messages = null;
    if (sequences.length == USUAL_COUNT) home.pool.giveBack(this);
  }

  private @Nullable Refusal obstacleIn(QueueView view) {
    var refusal = core().lostSends().unlessFound(subject(), attempt);
    if (refusal != null) return refusal;
    return delays && !core().admission().mayGrow(view) ? Refusal.MEMORY_SHARE_SPENT : null;
  }

  /** See {@link LookUps} for how an append can be a look-up. */
  private void append() {
    if (!isOpen()) return;
    var in = Invariant.present(messages, "a send's messages");
    messages = null;
    long fenceVersion = obstacle != null ? LookUps.BELOW_EVERY_FENCE : version();
    arrival.set(core().stores().toLogMillis(arrivedMillis), heldMillis);
    hold();
    core().stores().stream()
        .append(subject(), fenceVersion, count, in, arrival, streamDeadlineMillis(), this);
  }
}
