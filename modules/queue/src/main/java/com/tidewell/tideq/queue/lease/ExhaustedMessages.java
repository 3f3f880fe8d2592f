package com.tidewell.tideq.queue.lease;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.view.Candidate;
import com.tidewell.tideq.queue.view.QueueView;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes the messages that have used up their receives off a {@link Receive}'s hands. */
public interface ExhaustedMessages {
  /** Whether that target may still take the message, as far as this node knows. */
  boolean mayTake(Part target, MessageRecord record);

  /** Takes them in the order of a pick, in which a FIFO group's messages are neighbours. */
  void send(QueueView view, List<Candidate> exhausted, Part target);

  boolean mayAskForTarget();

  /**
   * Gives where that subject's dead letters go now, in a task of its own: {@link Part#NOWHERE} if
   * no queue has the name, or null if the catalog is silent.
   */
  void askForTarget(long subject, Consumer<@Nullable Part> done);

  /** Leaves it out of receives for a while. */
  void putOff(QueueView view, long sequence);
}
