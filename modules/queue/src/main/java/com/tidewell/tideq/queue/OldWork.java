package com.tidewell.tideq.queue;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Leftover;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.queue.move.Move;
import com.tidewell.tideq.queue.store.Profile;
import com.tidewell.tideq.queue.view.QueueView;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * All that a shard does to finish work which began before version 8. A release that refuses data
 * with any {@link #left} can drop this, and the {@code legacy} packages with it.
 */
public interface OldWork {
  /** How a step of a salvage's copy has ended. */
  enum Progress {
    COMPLETE,
    ADVANCED,
    /** For a quorum, for room, for a body, or for the target of a move. */
    WAITING
  }

  /** A salvage's copy that the catalog has as complete, to a subject that its queue still has. */
  record Copy(long from, long to, Rules rules) {}

  /** What the last {@link #survey} found. Empty unless this replica leads. Safe for any thread. */
  Set<Leftover> left();

  /** Looks again, unless this leader has found nothing. Call it only while no salvage is due. */
  void survey();

  /** The lead has changed, or the views are loaded anew. */
  void restart();

  /** Takes a queue that has an active move task, of any version. */
  void noticeTask(QueueView view);

  /** Takes the share of an old task that its first part hands on. */
  void startTask(ShardExchange exchange, Call.StartRedrive call, Runnable answer);

  Profile withTaskCancelled(Profile profile, Call.CancelRedrive call);

  /** It must follow the records of these old moves, and be written together with them. */
  void noteArrived(long source, Part target, List<Move> arrived);

  /** In a recovery, puts back the messages whose old moves were undone. False means "not known". */
  void repairMoves(long subject, BooleanSupplier isDue, Consumer<Boolean> done);

  /** In a recovery, makes again, in that order, what a survivor's stream has missed of those. */
  void repeatCopies(List<Copy> copies, BooleanSupplier isDue, Consumer<Boolean> done);

  /** Whether this replica may take the steps of a salvage now. */
  boolean maySalvage();

  /** Copies at most a page of a closed subject's messages to a fresh one. */
  void salvage(long from, long to, Rules rules, Consumer<Progress> done);

  /** Notes in a subject's profile that a salvage may have filled it. */
  void amendProfile(long subject, Consumer<Boolean> done);
}
