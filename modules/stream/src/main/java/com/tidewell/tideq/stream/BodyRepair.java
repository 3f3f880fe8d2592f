package com.tidewell.tideq.stream;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records {@link Gaps} and fills them from the other replicas. It begins at once, and passes over
 * them again for as long as any is left, since a replica that is away may return with the body.
 *
 * <p>Invariant: <b>a body is lost only once every copy is absent, or was read and is bad.</b> A
 * file that will not open, or a read that ends in an error, may be whole.
 */
final class BodyRepair {
  private static final Logger LOG = LoggerFactory.getLogger(BodyRepair.class);

  private static final long LEAST_PAUSE_MILLIS = 20;
  private static final long MOST_PAUSE_MILLIS = 10_000;
  private static final long LEAST_TIMEOUT_MILLIS = 1_000;

  /** A body counts as missing until a checkpoint has it, and a fill can take hours. */
  private static final long SAVE_EVERY_MILLIS = 60_000;

  private final StreamContext context;
  private final BodyFetcher fetcher;
  private final BooleanSupplier isFilling;
  private final Gaps gaps;
  private final DamagedFiles damagedFiles;

  private List<Runnable> waiters = new ArrayList<>();
  private boolean passing;
  private boolean isSaveDue;
  private long pauseMillis = LEAST_PAUSE_MILLIS;

  private Loop.@Nullable Timer nextPass;

  private long durableOpened;
  private long durableFilled;

  /** The nodes that have lacked all that a pass left, which holds until another gap is found. */
  private List<Integer> lackingNodes = List.of();

  /** Those of them that said so in the last pass. */
  private Set<Integer> lastLacking = Set.of();

  /** Whether the last pass read each gap again, which is all that a lone replica can do. */
  private boolean hasTriedAll;

  private boolean hadReadError;

  private long lackingAsOfOpened;
  private long lostSinceMillis;
  private long loggedLost;

  BodyRepair(StreamContext context, BodyFetcher fetcher, BooleanSupplier isFilling) {
    this.context = context;
    this.fetcher = fetcher;
    this.isFilling = isFilling;
    gaps = context.bodies().gaps();
    damagedFiles = new DamagedFiles(context);
  }

  /** Call it at the start, and when a snapshot may have left gaps. */
  void resume() {
    if (gaps.count() > 0) hurry();
    noticeDamage();
  }

  /** Call it now and then, since a file may also fail a read that is not this stream's. */
  void noticeDamage() {
    if (damagedFiles.unreadBodies() > 0) hurry();
  }

  /** The new index may list bodies in a damaged file that the old one did not. */
  void snapshotLoaded() {
    damagedFiles.readAllAgain();
    resume();
  }

  /** Takes note that a body could not be read here. Returns false if it is not live anyway. */
  @CanIgnoreReturnValue
  boolean unreadable(BodyRef ref) {
    boolean live = !context.isClosed() && context.index().holds(ref);
    if (live) missing(ref);
    return live;
  }

  /** Takes note of a gap, which may be in a snapshot that is about to be loaded. */
  void missing(BodyRef ref) {
    if (gaps.has(ref.subject(), ref.sequence())) return;
    gaps.open(ref.subject(), ref.sequence());
    hurry();
  }

  /** Runs the task once each gap that is known now has been filled, or asked for in vain. */
  void afterTrying(Runnable task) {
    if (missingCount() == 0) {
      task.run();
    } else {
      waiters.add(task);
      hurry();
    }
  }

  BodyHealth health() {
    long missing = missingCount();
    if (missing == 0) return BodyHealth.WHOLE;
    boolean current = lackingAsOfOpened == gaps.openedCount() && missing == gaps.count();
    var lacking = current ? lackingNodes : List.<Integer>of();
    var others = context.otherReplicas(0);
    boolean lost = others.isEmpty() ? current && hasTriedAll : lacking.containsAll(others);
    return new BodyHealth(missing, lost && !hadReadError ? missing : 0, lacking);
  }

  /** Whether every gap has counted as lost for that long. A new one starts the time again. */
  boolean areAllLostFor(long millis) {
    return health().lost() > 0 && context.loop().nowMillis() - lostSinceMillis >= millis;
  }

  /** Whether bodies count as lost on the earlier word of a replica that is silent now. */
  boolean isLossInDoubt() {
    return health().lost() > 0 && !lastLacking.containsAll(context.otherReplicas(0));
  }

  /** A power cut would undo a repair that no checkpoint has, so such a body is still missing. */
  private long missingCount() {
    return gaps.count() + gaps.filledCount() - durableFilled + damagedFiles.unreadBodies();
  }

  private void hurry() {
    if (passing || (nextPass != null && pauseMillis == LEAST_PAUSE_MILLIS)) return;
    passAfter(LEAST_PAUSE_MILLIS);
  }

  private void passAfter(long delayMillis) {
    if (nextPass != null) nextPass.cancel();
    pauseMillis = delayMillis;
    nextPass = context.loop().schedule(delayMillis, this::beginPass);
  }

  private void logLoss(@Nullable BodyRef example) {
    long lost = health().lost();
    if (lost > loggedLost && example != null) {
      LOG.error(
          "Group {} found no copy of {} bodies on any replica, such as message {} of subject {}",
          context.group(),
          lost,
          example.sequence(),
          example.subject());
    }
    loggedLost = Math.min(Math.max(loggedLost, lost), gaps.count());
  }

  /** Asks once for every body that is missing, and then makes the outcome durable. */
  private void beginPass() {
    passing = true;
    nextPass = null;
    saveWhilePassing();
    var ownWaiters = waiters;
    waiters = new ArrayList<>();
    damagedFiles.read(() -> askForGaps(ownWaiters));
  }

  private void askForGaps(List<Runnable> ownWaiters) {
    long openedBefore = gaps.openedCount();
    // It grows with the pause, or a slow link would never get a batch through.
    long timeoutMillis = Math.max(LEAST_TIMEOUT_MILLIS, pauseMillis);
    RepairPass.begin(
        context,
        fetcher,
        isFilling,
        timeoutMillis,
        outcome -> {
          Runnable end =
              () -> {
                endPass(outcome, openedBefore);
                if (damagedFiles.unreadBodies() > 0) waiters.addAll(ownWaiters);
                else ownWaiters.forEach(Runnable::run);
              };
          if (outcome.wasCutShort()) end.run();
          else save(end);
        });
  }

  private void saveWhilePassing() {
    if (isSaveDue || !passing) return;
    isSaveDue = true;
    context.later(
        SAVE_EVERY_MILLIS,
        () -> {
          isSaveDue = false;
          if (passing) save(this::saveWhilePassing);
        });
  }

  private void save(Runnable done) {
    long opened = gaps.openedCount();
    long filled = gaps.filledCount();
    if (opened == durableOpened && filled == durableFilled) {
      done.run();
      return;
    }
    context
        .storage()
        .checkpoint(() -> {
          durableOpened = opened;
          durableFilled = filled;
          if (!context.isClosed()) done.run();
        });
  }

  private void endPass(RepairPass.Outcome outcome, long openedBefore) {
    var lacking = outcome.lacking();
    passing = false;
    if (health().lost() == 0) lostSinceMillis = context.loop().nowMillis();
    lastLacking = lacking == null ? Set.of() : Set.copyOf(lacking);
    // One that has said so and then fallen silent is no copy that anyone can count on.
    // But a fill may outlast the rebuild of a replica that has said so.
    if (lacking != null && lackingAsOfOpened == openedBefore && !isFilling.getAsBoolean())
      lacking.addAll(lackingNodes);
    if (lacking != null) lacking.removeAll(outcome.unsure());
    lackingNodes = lacking == null ? List.of() : List.copyOf(lacking);
    lackingAsOfOpened = openedBefore;
    hasTriedAll = lacking != null && !outcome.wasCutShort();
    hadReadError = outcome.hadReadError();
    logLoss(outcome.example());
    boolean hasNews =
        gaps.openedCount() != openedBefore || !waiters.isEmpty() || damagedFiles.unreadBodies() > 0;
    if (hasNews) passAfter(LEAST_PAUSE_MILLIS);
    else if (missingCount() > 0) passAfter(Math.min(2 * pauseMillis, MOST_PAUSE_MILLIS));
  }
}
